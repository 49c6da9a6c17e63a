package dev.ebb.cluster.system;

import dev.ebb.cluster.io.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** An open file of a {@link LocalDisk}. */
final class LocalFile implements DiskFile {
  /**
   * The JDK copies a heap buffer through a native one of the same size, which it caches per thread.
   * Transfers in slices keep that cache small.
   */
  private static final int MAX_HEAP_TRANSFER_BYTES = 1 << 20;

  private final Path path;
  private final FileChannel channel;
  private final PendingWrites pendingWrites;
  private final LongConsumer writeObserver;
  private @Nullable PageCacheReader pageCacheReader;

  LocalFile(
      Path path, FileChannel channel, PendingWrites pendingWrites, LongConsumer writeObserver) {
    this.pendingWrites = pendingWrites;
    this.path = path;
    this.channel = channel;
    this.writeObserver = writeObserver;
  }

  @Override
  public void read(ByteBuffer target, long position) throws IOException {
    long end = position + target.remaining();
    while (target.hasRemaining()) {
      ByteBuffer slice = sliceForTransfer(target);
      int byteCount = channel.read(slice, end - target.remaining());
      // Checked here, since a direct file would reject the unaligned read that follows a short one.
      if (byteCount < 0 || (slice.hasRemaining() && end > channel.size())) {
        throw new EOFException(
            "read from %d to %d exceeds the size of %s".formatted(position, end, path));
      }
      target.position(target.position() + byteCount);
    }
  }

  @Override
  public synchronized boolean tryRead(ByteBuffer target, long position) throws IOException {
    if (pageCacheReader == null && channel.isOpen()) {
      pageCacheReader = new PageCacheReader(path);
    }
    return switch (pageCacheReader == null
        ? PageCacheReader.Result.FAILED
        : pageCacheReader.read(target, position)) {
      case READ -> true;
      case NOT_CACHED -> false;
      case FAILED -> DiskFile.super.tryRead(target, position);
    };
  }

  @Override
  public void write(ByteBuffer source, long position) throws IOException {
    long end = position + source.remaining();
    runWrite(
        () -> {
          while (source.hasRemaining()) {
            int byteCount = channel.write(sliceForTransfer(source), end - source.remaining());
            source.position(source.position() + byteCount);
          }
        });
  }

  @Override
  public void sync() throws IOException {
    runWrite(() -> channel.force(false));
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public synchronized void close() throws IOException {
    if (pageCacheReader != null) {
      pageCacheReader.close();
    }
    channel.close();
  }

  private void runWrite(PendingWrites.Write write) throws IOException {
    long startNanos = System.nanoTime();
    pendingWrites.runWrite(write);
    writeObserver.accept(System.nanoTime() - startNanos);
  }

  private static ByteBuffer sliceForTransfer(ByteBuffer buffer) {
    int maxBytes = buffer.isDirect() ? Integer.MAX_VALUE : MAX_HEAP_TRANSFER_BYTES;
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), maxBytes));
  }
}
