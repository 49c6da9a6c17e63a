package dev.ebb.cli.topic;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stream on a thread of its own. A pipe holds 64 KiB, which would limit each request, and
 * hide the backlog of its writer from the cluster.
 */
final class ReadAheadInputStream extends InputStream {
  private static final int MAX_READ_BYTES = 64 << 10;

  private final int capacityBytes;
  private final Semaphore freeBytes;

  /** An empty block marks the end. */
  private final BlockingQueue<byte[]> blocks = new LinkedBlockingQueue<>();

  private final Thread reader;
  private volatile @Nullable IOException failure;
  private byte[] block = new byte[0];
  private int position;
  private boolean isAtEnd;

  ReadAheadInputStream(InputStream source, int capacityBytes) {
    this.capacityBytes = capacityBytes;
    freeBytes = new Semaphore(capacityBytes);
    reader = Thread.ofPlatform().daemon().name("read-ahead").start(() -> readSource(source));
  }

  @Override
  public int available() {
    return capacityBytes - freeBytes.availablePermits();
  }

  @Override
  public int read() throws IOException {
    var single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (position == block.length && !isAtEnd) {
      try {
        block = blocks.take();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for input");
      }
      position = 0;
      isAtEnd = block.length == 0;
    }
    if (isAtEnd) {
      IOException cause = failure;
      if (cause != null) {
        throw cause;
      }
      return -1;
    }
    int count = Math.min(length, block.length - position);
    System.arraycopy(block, position, target, offset, count);
    position += count;
    freeBytes.release(count);
    return count;
  }

  /** Leaves the source open. */
  @Override
  public void close() {
    reader.interrupt();
  }

  private void readSource(InputStream source) {
    var buffer = new byte[Math.min(MAX_READ_BYTES, capacityBytes)];
    try {
      for (int count = source.read(buffer); count >= 0; count = source.read(buffer)) {
        freeBytes.acquire(count);
        blocks.add(Arrays.copyOf(buffer, count));
      }
    } catch (IOException e) {
      failure = e;
    } catch (InterruptedException _) {
      failure = new IOException("the input is closed");
    }
    blocks.add(new byte[0]);
  }
}
