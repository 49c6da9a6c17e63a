package dev.ebb.runtime.packing;

import dev.ebb.api.codec.CellCodec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/**
 * A thread's buffer for the rows that it packs or has unpacked. Sharing it among the thread's tasks
 * keeps it in the CPU's cache.
 */
public final class CellBuffer implements AutoCloseable {
  private static final int MAX_RETAINED_BYTES = 2 << 20;
  private static final ThreadLocal<CellBuffer> BUFFERS = ThreadLocal.withInitial(CellBuffer::new);

  private final Encoder cells = new Encoder();
  private final Decoder decoder = Decoder.createCopying();
  private Object owner = this;

  private CellBuffer() {}

  /** Returns the calling thread's buffer, empty. */
  static CellBuffer open() {
    CellBuffer buffer = BUFFERS.get();
    buffer.owner = buffer;
    buffer.cells.clear();
    return buffer;
  }

  /** Returns the calling thread's buffer, which is empty unless {@code owner} has used it last. */
  @SuppressWarnings("ReferenceEquality")
  public static CellBuffer reopen(Object owner) {
    CellBuffer buffer = BUFFERS.get();
    if (buffer.owner != owner) {
      buffer.owner = owner;
      buffer.cells.clear();
    }
    return buffer;
  }

  public Encoder getCells() {
    return cells;
  }

  /** Returns the value in a row that a {@link ColumnUnpacker} has written. */
  public Object readRow(CellCodec codec, int rowIndex) {
    int offset = rowIndex * codec.layout().getRowBytes();
    decoder.reset(cells.getArray(), offset, cells.getSize() - offset);
    return codec.rows().decode(decoder);
  }

  @Override
  public void close() {
    if (cells.getArray().length > MAX_RETAINED_BYTES) {
      BUFFERS.remove();
    }
  }
}
