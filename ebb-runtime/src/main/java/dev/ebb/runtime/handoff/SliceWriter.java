package dev.ebb.runtime.handoff;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.CellLayout;
import dev.ebb.api.codec.CellLayout.Kind;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.packing.ColumnPacker;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns the handoffs of one block into the payloads of slices, target by target. Each entry of a
 * payload follows its length, and is a handoff in its usual encoding, or a {@link HandoffRun}.
 *
 * <p>A replay must end each slice at the same record, yet a changelog gives it encoded handoffs
 * where the first run had rows. So only the sizes of the usual encodings decide that.
 */
public final class SliceWriter {
  /** Receives the payload of a slice, in an array of its own. */
  @FunctionalInterface
  public interface SliceConsumer {
    void acceptSlice(int targetChain, int targetShard, int recordCount, Bytes payload);
  }

  /** A slice ends with the record that takes it to this size. */
  private static final int SLICE_BYTES = 128 << 10;

  /** A record of up to twice this size counts with it, so that a short row need not be measured. */
  private static final int SHORT_RECORD_BYTES = 128;

  /** Fewer rows do not repay their columns' headers, and are packed with their frame instead. */
  private static final int MIN_RUN_RECORD_COUNT = 32;

  /** A run ends with the row that takes it to this size, which a reader unpacks at once. */
  private static final int FULL_RUN_CELL_BYTES = 4 * SLICE_BYTES;

  /** The most that a header and a send time take. */
  private static final int MAX_PREFIX_BYTES = 35;

  private static final int MAX_RETAINED_BYTES = 8 * SLICE_BYTES;
  private static final ThreadLocal<@Nullable SliceWriter> WRITERS = new ThreadLocal<>();

  private final Encoder payload = new Encoder();
  private final Encoder entry = new Encoder();
  private final int[] rowOffsets = new int[ColumnPacker.MAX_ROW_COUNT];
  private final TargetSorter sorter = new TargetSorter();
  private boolean packsTexts;

  private SliceWriter() {}

  /**
   * Passes on the slices of {@code handoffs}, in the order of their targets' first records.
   *
   * @param packsTexts false within one machine, where copying a text costs less than packing it
   */
  public static void writeSlices(
      HandoffBuffer handoffs, boolean packsTexts, SliceConsumer consumer) {
    SliceWriter writer = Objects.requireNonNullElseGet(WRITERS.get(), SliceWriter::new);
    WRITERS.set(null); // A failure may leave it in any state.
    writer.packsTexts = packsTexts;
    writer.sorter.sortByTarget(
        handoffs,
        (indexes, start, end) -> writer.writeChannel(handoffs, indexes, start, end, consumer));
    if (writer.payload.getArray().length + writer.sorter.getSizeBytes() <= MAX_RETAINED_BYTES) {
      WRITERS.set(writer);
    }
  }

  private void writeChannel(
      HandoffBuffer handoffs, int[] indexes, int start, int end, SliceConsumer consumer) {
    for (int first = start; first < end; ) {
      int sliceEnd = findSliceEnd(handoffs, indexes, first, end);
      payload.clear();
      for (int next = first; next < sliceEnd; ) {
        next = writeEntries(handoffs, indexes, next, sliceEnd);
      }
      consumer.acceptSlice(
          handoffs.getTargetChain(indexes[first]),
          handoffs.getTargetShard(indexes[first]),
          sliceEnd - first,
          Bytes.wrap(payload.toByteArray()));
      first = sliceEnd;
    }
  }

  private int findSliceEnd(HandoffBuffer handoffs, int[] indexes, int start, int end) {
    int next = start;
    for (int byteCount = 0; next < end && byteCount < SLICE_BYTES; next++) {
      int length = handoffs.getLength(indexes[next]);
      // A varint is at most a quarter longer than its cell.
      int maxBytes = length + length / 4 + MAX_PREFIX_BYTES;
      int sizeBytes =
          maxBytes <= 2 * SHORT_RECORD_BYTES ? maxBytes : measureEncoding(handoffs, indexes[next]);
      byteCount += sizeBytes <= 2 * SHORT_RECORD_BYTES ? SHORT_RECORD_BYTES : sizeBytes;
    }
    return next;
  }

  private int measureEncoding(HandoffBuffer handoffs, int index) {
    HandoffForm form = handoffs.findForm(index);
    if (form == null) {
      return handoffs.getLength(index);
    }
    entry.clear();
    form.encodePrefix(entry);
    return entry.getSize()
        + form.layout().measureEncoding(handoffs.getArray(), handoffs.getOffset(index));
  }

  /** Appends some handoffs of one form from {@code start} on, and returns their end. */
  private int writeEntries(HandoffBuffer handoffs, int[] indexes, int start, int end) {
    byte[] array = handoffs.getArray();
    HandoffForm form = handoffs.findForm(indexes[start]);
    if (form == null) {
      int length = handoffs.getLength(indexes[start]);
      payload.writeVarLong(length);
      payload.writeRaw(array, handoffs.getOffset(indexes[start]), length);
      return start + 1;
    }
    int maxCount = Math.min(end - start, rowOffsets.length);
    int count = 0;
    int cellBytes = 0;
    for (int groupIndex = handoffs.getGroupIndex(indexes[start]); count < maxCount; count++) {
      int index = indexes[start + count];
      if (handoffs.getGroupIndex(index) != groupIndex || cellBytes >= FULL_RUN_CELL_BYTES) {
        break;
      }
      rowOffsets[count] = handoffs.getOffset(index);
      cellBytes += handoffs.getLength(index);
    }
    if (shouldPack(form.layout(), count)) {
      entry.clear();
      HandoffRun.writeRun(form, array, rowOffsets, count, cellBytes, entry);
      payload.writeBytes(entry.asBytes());
    } else {
      for (int row = 0; row < count; row++) {
        writeEncodedRow(form, array, rowOffsets[row]);
      }
    }
    return start + count;
  }

  private boolean shouldPack(CellLayout layout, int rowCount) {
    return rowCount >= Math.max(MIN_RUN_RECORD_COUNT, layout.getDescriptor().length())
        && (packsTexts || layout.countColumns(Kind.TEXT) + layout.countColumns(Kind.ENCODED) == 0);
  }

  /** Most lengths have one byte, so the encoding can be written in place. */
  private void writeEncodedRow(HandoffForm form, byte[] array, int rowOffset) {
    int lengthOffset = payload.extend(1);
    form.encodeHandoff(array, rowOffset, payload);
    int length = payload.getSize() - lengthOffset - 1;
    if (length <= Byte.MAX_VALUE) {
      payload.getArray()[lengthOffset] = (byte) length;
      return;
    }
    entry.clear();
    entry.writeRaw(payload.getArray(), lengthOffset + 1, length);
    payload.truncate(lengthOffset);
    payload.writeBytes(entry.asBytes());
  }
}
