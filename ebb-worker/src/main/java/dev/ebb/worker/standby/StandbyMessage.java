package dev.ebb.worker.standby;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.worker.execution.BlockSample;
import dev.ebb.worker.external.ExternalValueCache.KnownValue;
import dev.ebb.worker.ingress.TransientState;
import dev.ebb.worker.ownership.Checkpoint;
import dev.ebb.worker.ownership.Cut;

/**
 * The messages from an owner to the worker with some of its standbys, and the answers. One
 * connection carries a <em>stream</em> for each task, whose number it never uses again.
 */
sealed interface StandbyMessage {
  Protocol<StandbyMessage> PROTOCOL = new Protocol<>("standby", 1, StandbyMessage.class);

  long stream();

  /**
   * Starts a standby on the task's committed checkpoint. An {@link Ack} follows once it is open.
   *
   * @param address where {@code source}'s owner serves the runs
   * @param isResumed whether no seed follows, since the target has just handed the task over
   */
  record Open(
      long stream,
      Route source,
      Address address,
      Incarnation target,
      Checkpoint base,
      boolean isResumed)
      implements StandbyMessage {}

  /**
   * Rows of the task's store, perhaps compressed.
   *
   * @param position counts the bytes of the stream's chunks and snapshots
   * @param isPaced whether the answer may wait for the holder's background budget
   */
  record Chunk(long stream, Bytes rows, long position, boolean isPaced) implements StandbyMessage {}

  /** Confirms a cut after its chunks. The owner's log holds its blocks and their checksums. */
  record Confirm(long stream, long number, Cut cut, long position) implements StandbyMessage {}

  /** Says that the chunks so far include the seed and the hot rows. */
  record Seeded(long stream) implements StandbyMessage {}

  /** Names the checkpoint that was captured at {@code cutNumber}, or before the stream if 0. */
  record Uploaded(long stream, long cutNumber, Checkpoint checkpoint) implements StandbyMessage {}

  /** Says that the checkpoint of the latest {@link Uploaded} is committed. */
  record Committed(long stream) implements StandbyMessage {}

  /**
   * Announces a migration. The holder answers each with {@link Ready}, once it has warmed up, has
   * the indexes of all checkpoints so far, and has reached the leader and its own log.
   */
  record Offer(long stream) implements StandbyMessage {}

  /** Ends a migration, after which the standby remains. */
  record Withdraw(long stream) implements StandbyMessage {}

  /**
   * Asks the holder to claim the frozen task, whose entries are all below {@code logEndIndex}.
   *
   * @param demotionCut the cut at which the sender will keep its store as a standby, or 0
   * @param mayLeaveGarbage whether the task may have objects that its checkpoint does not list
   */
  record Handover(
      long stream,
      int epoch,
      long logEndIndex,
      long demotionCut,
      boolean mayLeaveGarbage,
      TransientState transientState)
      implements StandbyMessage {}

  /** Asks the owner for a recent block, which it may not have. */
  record SampleRequest(long stream) implements StandbyMessage {}

  record SampleResponse(long stream, BlockSample sample) implements StandbyMessage {}

  /** Says that the holder has consumed the stream up to {@code position}. */
  record Ack(long stream, long position) implements StandbyMessage {}

  /** Says that the standby is warm. */
  record Ready(long stream) implements StandbyMessage {}

  /** Says that the task runs on the holder. */
  record Resumed(long stream) implements StandbyMessage {}

  /** Ends the stream and the standby. Either side may send it. */
  record Close(long stream, String reason) implements StandbyMessage {}

  /** Spares a promoted task the object store. It serves all streams. */
  record ExternalValue(KnownValue value) implements StandbyMessage {
    @Override
    public long stream() {
      return -1;
    }
  }
}
