package dev.ebb.worker.serving;

import dev.ebb.api.Message;
import dev.ebb.runtime.redrive.DeadLetterState;
import dev.ebb.runtime.redrive.DeadLetterStates;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.worker.output.OutputPartition;
import java.util.Map;
import java.util.WeakHashMap;

/** The default retention of the dead-letter topic, which never deletes a pending dead letter. */
final class DeadLetterRetention {
  private static final int MAX_SCAN_BYTES = 256 << 10;

  private record PendingLetter(RedriveHeader.Id id, long offset) {}

  /** Spares each round a read of the chunk at which the last one stopped. */
  private final Map<OutputPartition, PendingLetter> firstPendingLetters = new WeakHashMap<>();

  /**
   * Returns an offset before which {@code output} has no pending dead letter.
   *
   * @throws dev.ebb.state.StateUnavailableException if a chunk or a state must be fetched first
   */
  long findResolvedEnd(OutputPartition output, DeadLetterStates states) {
    PendingLetter known = firstPendingLetters.get(output);
    if (known != null && states.getState(known.id) == DeadLetterState.PENDING) {
      return known.offset;
    }
    long offset = output.skipGap(output.getStartOffset());
    for (Message deadLetter : output.read(offset, MAX_SCAN_BYTES)) {
      RedriveHeader.Id id = RedriveHeader.Id.of(deadLetter);
      if (states.getState(id) == DeadLetterState.PENDING) {
        firstPendingLetters.put(output, new PendingLetter(id, offset));
        break;
      }
      offset++;
    }
    return offset;
  }
}
