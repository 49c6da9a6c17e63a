package dev.ebb.worker.handoff;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.operator.HandoffHeader;

/**
 * Checks a slice before it is logged, since a logged slice that its task cannot read would stop
 * every later owner too. It does not run the pipeline's codecs, whose failures are dead letters.
 */
final class SliceValidator {
  private SliceValidator() {}

  /** Throws {@link DecodingException} unless the source could have sent {@code slice}. */
  static void validateSlice(Input.Slice slice, Layout layout) {
    if (slice.version() > layout.version()) {
      return; // Its task refuses it until this worker knows that version.
    }
    if (!layout.hasTask(slice.source()) || !layout.hasTask(slice.target())) {
      throw new DecodingException("the pipeline lacks " + slice.source() + " or " + slice.target());
    }
    var records = new Decoder(slice.payload());
    for (int recordCount = 0; records.getRemaining() > 0; recordCount++) {
      int length = records.readLength();
      int remainingAfterRecord = records.getRemaining() - length;
      long linkIndex = HandoffHeader.getLinkIndex(records.readVarLong());
      if (records.getRemaining() < remainingAfterRecord
          || !connectsTasks(linkIndex, slice, layout)) {
        throw new DecodingException(
            "record "
                + recordCount
                + " names no edge from "
                + slice.source()
                + " to "
                + slice.target());
      }
      records.readRaw(records.getRemaining() - remainingAfterRecord);
    }
  }

  private static boolean connectsTasks(long linkIndex, Input.Slice slice, Layout layout) {
    return linkIndex < layout.links().size()
        && layout
            .links()
            .get((int) linkIndex)
            .connectsChains(slice.source().chain(), slice.target().chain());
  }
}
