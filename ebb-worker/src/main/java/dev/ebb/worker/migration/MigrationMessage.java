package dev.ebb.worker.migration;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.state.StoredState;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.task.TransientState;
import org.jspecify.annotations.Nullable;

/** The messages of one migration, which has a connection of its own. Closing it aborts. */
sealed interface MigrationMessage {
  Protocol<MigrationMessage> PROTOCOL =
      new Protocol<>("migration", 9, Codecs.ofSealed(MigrationMessage.class));

  /**
   * Asks the target to open the task's store. It can fetch the runs from {@code source}.
   *
   * @param isUrgent whether the source is saturated, and so cannot wait for the target's warm-up
   */
  record Offer(
      TaskId task,
      int epoch,
      Incarnation target,
      Address source,
      StoredState state,
      Bytes workingSetDirectory,
      boolean isUrgent)
      implements MigrationMessage {}

  /** Asks the source for more. */
  record Ready() implements MigrationMessage {}

  /** Entries of the task's store. */
  record Chunk(Bytes entries, Pace pace) implements MigrationMessage {}

  /** When the target answers a chunk. */
  enum Pace {
    /** The task runs freely, so the answer waits for the target's background budget. */
    PACED,
    /** The copy must outrun the task, so the answer is immediate. */
    UNPACED,
    /** The task is frozen, and there is no answer. */
    LAST_DELTA
  }

  /**
   * The rest of the frozen task. The source's log holds all its blocks below {@code logEndIndex}.
   */
  record Handover(
      TaskSnapshot snapshot,
      @Nullable String checkpoint,
      long logEndIndex,
      TransientState transientState)
      implements MigrationMessage {}

  /** Says that the task runs on the target. */
  record Resumed() implements MigrationMessage {}

  /** Says that the source nears saturation while its offer waits for the target's warm-up. */
  record EndWarmUp() implements MigrationMessage {}
}
