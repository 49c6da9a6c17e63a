package dev.ebb.state.objects;

import dev.ebb.cluster.io.ReadableFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;

/** Reads the first {@code size} bytes of a file in chunks. Closing it leaves the file open. */
final class DiskFileInputStream extends InputStream {
  private final ReadableFile file;
  private final long size;
  private final IntConsumer onChunk;
  private final ByteBuffer chunk;
  private long position;

  /** {@code onChunk} receives the size of each chunk before it is read. */
  DiskFileInputStream(ReadableFile file, long size, IntConsumer onChunk) {
    this.file = file;
    this.size = size;
    this.onChunk = onChunk;
    chunk = ByteBuffer.allocate((int) Math.min(size, S3HttpClient.WRITE_BYTES)).limit(0);
  }

  @Override
  public int read() throws IOException {
    return fillChunk() ? Byte.toUnsignedInt(chunk.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !fillChunk()) {
      return -1;
    }
    int byteCount = Math.min(length, chunk.remaining());
    chunk.get(target, offset, byteCount);
    return byteCount;
  }

  /** Returns false at the end of the file. */
  private boolean fillChunk() throws IOException {
    if (!chunk.hasRemaining() && position < size) {
      int byteCount = (int) Math.min(chunk.capacity(), size - position);
      onChunk.accept(byteCount);
      file.read(chunk.clear().limit(byteCount), position);
      chunk.flip();
      position += byteCount;
    }
    return chunk.hasRemaining();
  }
}
