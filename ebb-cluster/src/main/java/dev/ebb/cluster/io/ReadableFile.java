package dev.ebb.cluster.io;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Bytes that can be read at any position, by several threads at once. */
public interface ReadableFile {
  /** Fills {@code target} from {@code position}, or throws {@link java.io.EOFException}. */
  void read(ByteBuffer target, long position) throws IOException;

  long getSize() throws IOException;
}
