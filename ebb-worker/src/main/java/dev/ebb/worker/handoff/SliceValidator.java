package dev.ebb.worker.handoff;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.handoff.HandoffHeader;
import dev.ebb.runtime.handoff.HandoffRun;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.output.Outbox;

/**
 * Checks a slice before it is logged, since a logged slice that its task cannot read would stop
 * every later owner too. It neither unpacks columns nor runs the pipeline's codecs, whose failures
 * are dead letters.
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
    int recordCount = 0;
    long validLinkIndex = -1;
    var record = new Decoder(Bytes.EMPTY);
    for (var records = new Decoder(slice.payload()); records.getRemaining() > 0; ) {
      int length = records.readLength();
      record.reset(slice.payload().array(), records.advance(length), length);
      long header = record.readVarLong();
      recordCount += HandoffRun.countHandoffs(header, record);
      long linkIndex = HandoffHeader.getLinkIndex(header);
      if (linkIndex != validLinkIndex && !connectsTasks(linkIndex, slice, layout)) {
        throw new DecodingException(
            "link " + linkIndex + " is no edge from " + slice.source() + " to " + slice.target());
      }
      validLinkIndex = linkIndex;
    }
    if (recordCount == 0 || recordCount != slice.recordCount()) {
      throw new DecodingException(
          "a slice declares " + slice.recordCount() + " records, and has " + recordCount);
    }
  }

  private static boolean connectsTasks(long linkIndex, Input.Slice slice, Layout layout) {
    if (linkIndex >= layout.links().size()) {
      return false;
    }
    Layout.Link link = layout.links().get((int) linkIndex);
    return Outbox.canSend(slice.source().chain(), link)
        && link.targetChain() == slice.target().chain();
  }
}
