package dev.ebb.runtime.handoff;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.CellLayout;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.eventtime.SendTime;
import dev.ebb.runtime.packing.CellBuffer;
import dev.ebb.runtime.packing.ColumnPacker;
import dev.ebb.runtime.packing.ColumnUnpacker;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive handoffs of one {@link HandoffForm} that are one entry of a slice, packed by column.
 * They stay packed from the sender's block to the reader's, also in frames and logs.
 *
 * <pre>
 * run: a {@link HandoffHeader}, any send time, the layout's descriptor, the packed rows
 * </pre>
 */
public final class HandoffRun {
  private final HandoffForm form;
  private final Bytes packedRows;
  private final int recordCount;

  /** Stands for this run in the thread's {@link CellBuffer}, which must not retain the slice. */
  private final Object bufferKey = new Object();

  private int nextIndex;

  /**
   * Opens {@code entry} at its first handoff.
   *
   * @param likelyLayout spares parsing an equal one
   * @throws DecodingException if {@code entry} is malformed before its columns
   */
  public HandoffRun(Bytes entry, @Nullable CellLayout likelyLayout) {
    var decoder = new Decoder(entry);
    long header = decoder.readVarLong();
    SendTime sendTime = HandoffHeader.readSendTime(header, decoder);
    Bytes descriptor = decoder.readBytes();
    CellLayout layout =
        likelyLayout != null && likelyLayout.getDescriptor().equals(descriptor)
            ? likelyLayout
            : CellLayout.parseDescriptor(descriptor);
    form = new HandoffForm((int) HandoffHeader.getLinkIndex(header), sendTime, layout);
    packedRows = decoder.readRaw(decoder.getRemaining());
    recordCount = ColumnUnpacker.readRowCount(new Decoder(packedRows));
  }

  /** Returns the number of handoffs in an entry of a slice, and reads past its {@code header}. */
  public static int countHandoffs(long header, Decoder entry) {
    if (!HandoffHeader.isRun(header)) {
      return 1;
    }
    var _ = HandoffHeader.readSendTime(header, entry);
    entry.advance(entry.readLength());
    return ColumnUnpacker.readRowCount(entry);
  }

  /** Returns whether the first of {@code entries}, which each follow their length, is a run. */
  public static boolean startsWithRun(Bytes entries) {
    var decoder = new Decoder(entries);
    try {
      return entries.length() > 0
          && decoder.readLength() > 0
          && HandoffHeader.isRun(decoder.readVarLong());
    } catch (DecodingException _) {
      return false;
    }
  }

  /** See {@link ColumnPacker#packRows}. */
  static void writeRun(
      HandoffForm form,
      byte[] array,
      int[] rowOffsets,
      int rowCount,
      int cellBytes,
      Encoder output) {
    HandoffHeader.writeHeader(HandoffHeader.ofRun(form.linkIndex()), form.sendTime(), output);
    output.writeBytes(form.layout().getDescriptor());
    ColumnPacker.packRows(form.layout(), array, rowOffsets, rowCount, cellBytes, output);
  }

  public HandoffForm getForm() {
    return form;
  }

  public int getNextIndex() {
    return nextIndex;
  }

  public int countRemaining() {
    return recordCount - nextIndex;
  }

  public void skipRecords(int count) {
    nextIndex += count;
  }

  /**
   * Returns the rows. It unpacks them again if another task has used the buffer since.
   *
   * @throws DecodingException if the columns are malformed
   */
  public CellBuffer openRows() {
    CellBuffer buffer = CellBuffer.reopen(bufferKey);
    if (buffer.getCells().getSize() == 0) {
      ColumnUnpacker.unpackRows(form.layout(), new Decoder(packedRows), buffer.getCells());
    }
    return buffer;
  }

  /** Returns the next handoff in its usual encoding, and moves past it. */
  public Bytes takeEncoded(CellBuffer rows) {
    var handoff = new Encoder();
    form.encodeHandoff(
        rows.getCells().getArray(), nextIndex++ * form.layout().getRowBytes(), handoff);
    return handoff.asBytes();
  }
}
