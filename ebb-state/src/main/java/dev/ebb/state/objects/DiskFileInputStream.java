package dev.ebb.state.objects;

import dev.ebb.cluster.io.DiskFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Reads the first {@code size} bytes of a file. Closing the stream leaves the file open. */
final class DiskFileInputStream extends InputStream {
  private final DiskFile file;
  private final long size;
  private long position;

  DiskFileInputStream(DiskFile file, long size) {
    this.file = file;
    this.size = size;
  }

  @Override
  public int read() throws IOException {
    var single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (position == size && length > 0) {
      return -1;
    }
    int byteCount = (int) Math.min(length, size - position);
    file.read(ByteBuffer.wrap(target, offset, byteCount), position);
    position += byteCount;
    return byteCount;
  }
}
