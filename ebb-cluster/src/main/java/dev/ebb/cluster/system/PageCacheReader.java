package dev.ebb.cluster.system;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Reads a file only as far as the page cache holds it, by preadv2(2) with RWF_NOWAIT. A miss starts
 * the disk read and returns. It has its own descriptor, since a FileChannel does not expose one.
 */
final class PageCacheReader implements AutoCloseable {
  enum Result {
    READ,
    NOT_CACHED,
    /** The file system does not support such reads, or an ordinary read will report an error. */
    FAILED
  }

  private static final int MAX_READ_BYTES = 128 << 10;
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int RWF_NOWAIT = 8;
  private static final int POSIX_FADV_RANDOM = 1;
  private static final int EAGAIN = 11;

  private static final MethodHandle OPEN =
      findFunction(
          "open",
          FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_INT));
  private static final MethodHandle CLOSE =
      findFunction("close", FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
  private static final MethodHandle POSIX_FADVISE =
      findFunction(
          "posix_fadvise",
          FunctionDescriptor.ofVoid(
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_INT));
  private static final MethodHandle PREADV2 =
      findFunction(
          "preadv2",
          FunctionDescriptor.of(
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_INT,
              ValueLayout.ADDRESS,
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_INT),
          Linker.Option.captureCallState("errno"));
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  private record Buffers(MemorySegment content, MemorySegment iovec, MemorySegment callState) {}

  private static final ThreadLocal<Buffers> BUFFERS =
      ThreadLocal.withInitial(PageCacheReader::allocateBuffers);

  private int descriptor;

  PageCacheReader(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY_CLOEXEC);
      // The kernel would take a read after a cached page for a sequential one, and read ahead.
      POSIX_FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_RANDOM);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call open", failure);
    }
  }

  /** Fills {@code target} from {@code position}, or leaves it unchanged. */
  synchronized Result read(ByteBuffer target, long position) {
    int length = target.remaining();
    if (length > MAX_READ_BYTES) {
      return Result.NOT_CACHED;
    }
    Buffers buffers = BUFFERS.get();
    buffers.iovec.setAtIndex(ValueLayout.JAVA_LONG, 1, length);
    long byteCount;
    try {
      byteCount =
          (long)
              PREADV2.invokeExact(
                  buffers.callState, descriptor, buffers.iovec, 1, position, RWF_NOWAIT);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call preadv2", failure);
    }
    if (byteCount == length) {
      target.put(buffers.content.asByteBuffer().limit(length));
      return Result.READ;
    }
    return byteCount >= 0 || buffers.callState.get(ValueLayout.JAVA_INT, ERRNO_OFFSET) == EAGAIN
        ? Result.NOT_CACHED
        : Result.FAILED;
  }

  @Override
  public synchronized void close() {
    try {
      CLOSE.invokeExact(descriptor);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call close", failure);
    }
    descriptor = -1;
  }

  private static Buffers allocateBuffers() {
    Arena arena = Arena.ofAuto();
    MemorySegment content = arena.allocate(MAX_READ_BYTES);
    return new Buffers(
        content,
        arena.allocateFrom(ValueLayout.JAVA_LONG, content.address(), 0),
        arena.allocate(Linker.Option.captureStateLayout()));
  }

  @SuppressWarnings("restricted") // The descriptors are those of the C library's declarations.
  private static MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
