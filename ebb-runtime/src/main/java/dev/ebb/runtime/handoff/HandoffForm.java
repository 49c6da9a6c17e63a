package dev.ebb.runtime.handoff;

import dev.ebb.api.codec.CellLayout;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.eventtime.SendTime;
import org.jspecify.annotations.Nullable;

/** What handoffs have in common whose records are rows of {@code layout}. */
public record HandoffForm(int linkIndex, @Nullable SendTime sendTime, CellLayout layout) {
  /** Appends the handoff whose row is at {@code rowOffset}, in its usual encoding. */
  void encodeHandoff(byte[] array, int rowOffset, Encoder output) {
    encodePrefix(output);
    layout.encodeRow(array, rowOffset, output);
  }

  /** Appends what precedes the record in the usual encoding. */
  public void encodePrefix(Encoder output) {
    HandoffHeader.writeHeader(HandoffHeader.ofRecord(linkIndex), sendTime, output);
  }
}
