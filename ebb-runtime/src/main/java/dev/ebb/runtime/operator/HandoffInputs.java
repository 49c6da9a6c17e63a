package dev.ebb.runtime.operator;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.CellLayout;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.runtime.eventtime.SendTime;
import dev.ebb.runtime.handoff.HandoffForm;
import dev.ebb.runtime.handoff.HandoffHeader;
import dev.ebb.runtime.handoff.HandoffRun;
import dev.ebb.runtime.packing.CellBuffer;
import org.jspecify.annotations.Nullable;

/** Passes each handoff that a task receives to the {@link HandoffReader} of its link. */
final class HandoffInputs {
  private final ChainContext chain;
  private final @Nullable HandoffReader[] readersByLink;
  private final DeadLetterReplayer replayer;
  private final Decoder decoder;
  private @Nullable HandoffReader lastReader;
  private @Nullable CellLayout lastLayout;

  HandoffInputs(
      ChainContext chain, @Nullable HandoffReader[] readersByLink, DeadLetterReplayer replayer) {
    this.chain = chain;
    this.readersByLink = readersByLink;
    this.replayer = replayer;
    decoder = chain.state.getBuffers().createDecoder();
  }

  void beginBlock() {
    for (HandoffReader reader : readersByLink) {
      if (reader != null) {
        reader.beginBlock();
      }
    }
  }

  void finishBlock() {
    for (HandoffReader reader : readersByLink) {
      if (reader != null) {
        reader.finishBlock();
      }
    }
  }

  /** See {@link ChainExecutor#offerHandoffs}. */
  int offerHandoffs(SliceCursor cursor, int maxCount) {
    if (cursor.run != null) {
      return offerRun(cursor.run, cursor, maxCount);
    }
    int count =
        lastReader == null
            ? 0
            : lastReader.readEncoded(cursor.entries, cursor.senderVersion, maxCount);
    if (count > 0) {
      return count;
    }
    Bytes entry = cursor.entries.readBytes();
    long header = new Decoder(entry).readVarLong();
    if (!HandoffHeader.isRun(header)) {
      offerHandoff(entry, cursor.senderVersion);
      return 1;
    }
    HandoffRun run;
    try {
      run = new HandoffRun(entry, lastLayout);
      run.openRows().close();
    } catch (DecodingException e) {
      rejectRun((int) HandoffHeader.getLinkIndex(header), entry, e);
      return 1;
    }
    lastLayout = run.getForm().layout();
    return offerRun(run, cursor, maxCount);
  }

  /** See {@link ChainExecutor#offerHandoff}. */
  void offerHandoff(Bytes handoff, int senderVersion) {
    decoder.reset(handoff.array(), handoff.offset(), handoff.length());
    long header = decoder.readVarLong();
    Bytes encoded = handoff;
    RecordOrigin origin = null;
    if (HandoffHeader.hasOrigin(header)) {
      Bytes body = decoder.readRaw(decoder.getRemaining() - RecordOrigin.SIZE_BYTES);
      origin = RecordOrigin.decode(decoder);
      decoder.reset(body.array(), body.offset(), body.length());
      encoded =
          new Bytes(handoff.array(), handoff.offset(), handoff.length() - RecordOrigin.SIZE_BYTES);
    }
    int linkIndex = (int) HandoffHeader.getLinkIndex(header);
    SendTime sendTime = HandoffHeader.readSendTime(header, decoder);
    if (sendTime != null) {
      chain.sendTimes.addHandoff(sendTime);
    }
    HandoffReader reader = readersByLink[linkIndex];
    lastReader = reader;
    long position = chain.takeInputPosition();
    if (HandoffHeader.isDeadLetter(header)) {
      replayer.offerForwarded(
          Message.CODEC.fromByteArray(decoder.readRaw(decoder.getRemaining()).toByteArray()));
      return;
    }
    if (reader == null) {
      chain.orphans.addHandoff(linkIndex, encoded, senderVersion);
      return;
    }
    try {
      if (HandoffHeader.isEndOfRows(header)) {
        reader.readEndOfRows(decoder, senderVersion, position);
      } else {
        reader.readRecord(
            encoded.array(),
            encoded.offset() + encoded.length() - decoder.getRemaining(),
            decoder.getRemaining(),
            senderVersion,
            position,
            origin);
      }
    } catch (Exception | AssertionError e) {
      if (!reader.tryRejectRecord(senderVersion, e)) {
        reader.getTarget().rejectInput(encoded, e);
      }
    }
  }

  /** A record that needs more than its codec takes the path of an encoded handoff. */
  private int offerRun(HandoffRun run, SliceCursor cursor, int maxCount) {
    HandoffForm form = run.getForm();
    if (form.sendTime() != null) {
      chain.sendTimes.addHandoff(form.sendTime());
    }
    HandoffReader reader = readersByLink[form.linkIndex()];
    try (CellBuffer rows = run.openRows()) {
      int count = reader == null ? 0 : reader.readRows(run, rows, cursor.senderVersion, maxCount);
      if (count == 0) {
        offerHandoff(run.takeEncoded(rows), cursor.senderVersion);
      }
      cursor.run = run.countRemaining() > 0 ? run : null;
      return Math.max(count, 1);
    }
  }

  private void rejectRun(int linkIndex, Bytes entry, DecodingException cause) {
    HandoffReader reader = readersByLink[linkIndex];
    if (reader == null) {
      chain.orphans.addUndecodableBatch(entry);
    } else {
      reader.getTarget().rejectInput(entry, cause);
    }
  }
}
