package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.runtime.eventtime.SendTime;
import dev.ebb.runtime.handoff.HandoffHeader;
import dev.ebb.runtime.handoff.HandoffRun;
import org.jspecify.annotations.Nullable;

/** The position of the next handoff in what a {@code SliceWriter} wrote. */
public final class SliceCursor {
  /** The entries after {@link #run}, each after its length. */
  final Decoder entries = new Decoder(Bytes.EMPTY);

  /** The run whose handoffs come next, if any. */
  @Nullable HandoffRun run;

  int senderVersion;

  /** Moves to the start of a slice that {@code version} of the pipeline has written. */
  public void openSlice(Bytes payload, int version) {
    entries.reset(payload.array(), payload.offset(), payload.length());
    senderVersion = version;
    run = null;
  }

  public boolean hasNextHandoff() {
    return run != null || entries.getRemaining() > 0;
  }

  @Nullable SendTime peekSendTime() {
    if (run != null) {
      return run.getForm().sendTime();
    }
    Bytes start = entries.readRaw(0);
    var rest = new Decoder(new Bytes(start.array(), start.offset(), entries.getRemaining()));
    var entry = new Decoder(rest.readBytes());
    return HandoffHeader.readSendTime(entry.readVarLong(), entry);
  }
}
