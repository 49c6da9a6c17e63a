package dev.ebb.runtime.packing;

import dev.ebb.api.codec.CellCodec;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.function.Consumer;

/**
 * Packs a batch of objects for a reader with the same codec: their count, and then as many results
 * of {@link ColumnPacker} as they need.
 */
public final class BatchPacker {
  /** Further records start another table, so that large ones leave the buffer small. */
  private static final int FULL_TABLE_BYTES = 128 << 10;

  private static final ThreadLocal<int[]> ROW_OFFSETS =
      ThreadLocal.withInitial(() -> new int[ColumnPacker.MAX_ROW_COUNT]);

  private final CellCodec codec;

  public BatchPacker(Codec<Object> codec) {
    this.codec = CellCodec.of(codec);
  }

  /** Appends the first {@code count} of {@code records}, none of which is null. */
  public void writeBatch(Object[] records, int count, Encoder output) {
    output.writeVarLong(count);
    Codec<Object> rows = codec.rows();
    int[] rowOffsets = ROW_OFFSETS.get();
    try (CellBuffer buffer = CellBuffer.open()) {
      Encoder cells = buffer.getCells();
      for (int index = 0; index < count; cells.clear()) {
        int rowCount = 0;
        while (index < count
            && rowCount < rowOffsets.length
            && cells.getSize() < FULL_TABLE_BYTES) {
          rowOffsets[rowCount++] = cells.getSize();
          rows.encode(records[index++], cells);
        }
        int cellBytes = cells.extend(Long.BYTES);
        ColumnPacker.packRows(
            codec.layout(), cells.getArray(), rowOffsets, rowCount, cellBytes, output);
      }
    }
  }

  /** Passes the records of what {@link #writeBatch} wrote to {@code consumer}, in their order. */
  public void readBatch(Decoder input, Consumer<Object> consumer) {
    try (CellBuffer buffer = CellBuffer.open()) {
      for (long remainingCount = input.readVarLong(); remainingCount > 0; ) {
        int rowCount = ColumnUnpacker.unpackRows(codec.layout(), input, buffer.getCells());
        for (int row = 0; row < rowCount; row++) {
          consumer.accept(buffer.readRow(codec, row));
        }
        remainingCount -= rowCount;
      }
    }
  }
}
