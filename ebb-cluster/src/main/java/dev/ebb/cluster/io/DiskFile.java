package dev.ebb.cluster.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Several threads may use it at once. */
public interface DiskFile extends ReadableFile, Closeable {
  /** The alignment that {@link Disk#openDirect} requires. */
  int ALIGNMENT = 4096;

  /** Like {@link #read}, but returns false where that would wait for the device. */
  default boolean tryRead(ByteBuffer target, long position) throws IOException {
    read(target, position);
    return true;
  }

  /** Writes all of {@code source} at {@code position}. */
  void write(ByteBuffer source, long position) throws IOException;

  /** Makes all earlier writes durable. */
  void sync() throws IOException;
}
