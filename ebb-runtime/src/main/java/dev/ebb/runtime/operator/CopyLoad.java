package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.control.RowRequest;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.TaskValue;
import java.util.BitSet;
import java.util.Optional;

/**
 * The progress of a task's copy of a table that a deploy has added, which needs the earlier rows.
 */
public final class CopyLoad {
  /** No stage's name is empty. */
  private static final String LOSS_TABLE_NAME = TableReplica.TABLE_PREFIX + "/accepted-loss";

  /**
   * Follows the last row that a {@link TableOperator} sends.
   *
   * @param requestTimeMs that of the latest {@link RowRequest} before the first row, or 0
   */
  record EndOfRows(int senderShard, long requestTimeMs) {
    static final Codec<EndOfRows> CODEC = Codecs.ofRecord(EndOfRows.class);

    /** Stands for the empty handoff of feature level 4. */
    static final EndOfRows ANONYMOUS = new EndOfRows(-1, 0);
  }

  /** The task's latest accepted loss, and the version of the pipeline at that time. */
  private record Loss(long timeMs, int version) {
    static final Codec<Loss> CODEC = Codecs.ofRecord(Loss.class);
  }

  /** {@code finishedSenders} is a {@link BitSet}, since a sender can end several loads. */
  private record Attempt(long requestTimeMs, int senderCount, Bytes finishedSenders) {
    static final Codec<Attempt> CODEC = Codecs.ofRecord(Attempt.class);
  }

  private final ChainContext chain;
  private final TableCopy copy;
  private final int senderCount;
  private final TaskValue<Integer> pendingSenderCount;
  private final TaskValue<Attempt> attempt;

  CopyLoad(ChainContext chain, TableCopy copy) {
    this.chain = chain;
    this.copy = copy;
    senderCount = chain.topology.getShardCount(chain.topology.graph().getChainIndex(copy.table()));
    pendingSenderCount = copy.openLoadProgress(chain.state, senderCount);
    attempt =
        copy.openLoadValue(
            chain.state, "attempt", Attempt.CODEC, new Attempt(0, senderCount, Bytes.EMPTY));
  }

  /** Has the next executor on {@code state} load its added copies again. Call it between blocks. */
  public static void recordAcceptedLoss(TaskState state, int version, long nowMs) {
    openLoss(state).set(new Loss(nowMs, version));
  }

  /** Reads the progress, and starts again if rows or their end may have been lost. */
  void loadState() {
    Attempt current = attempt.get();
    boolean wasLoading = isLoading();
    Loss loss = chain.state.getTable(LOSS_TABLE_NAME).exists() ? openLoss(chain.state).get() : null;
    if (loss != null && loss.version >= copy.version() && loss.timeMs > current.requestTimeMs) {
      restartLoad(loss.timeMs);
    } else if (wasLoading && current.senderCount != senderCount) {
      restartLoad(Math.max(chain.timeMs, current.requestTimeMs + 1)); // A restore has resharded it.
    }
  }

  boolean isLoading() {
    return pendingSenderCount.get() > 0;
  }

  /** Call it only after {@link #loadState}. */
  Optional<RowRequest> findRequest() {
    long timeMs = attempt.get().requestTimeMs;
    return timeMs > 0 && isLoading()
        ? Optional.of(new RowRequest(copy.table().name(), copy.chainIndex(), timeMs))
        : Optional.empty();
  }

  void finishSender(EndOfRows end) {
    Attempt current = attempt.get();
    if (end.requestTimeMs < current.requestTimeMs || !isLoading()) {
      return;
    }
    if (!end.equals(EndOfRows.ANONYMOUS)) {
      BitSet finished = BitSet.valueOf(current.finishedSenders.toByteArray());
      if (finished.get(end.senderShard)) {
        return;
      }
      finished.set(end.senderShard);
      attempt.set(
          new Attempt(current.requestTimeMs, senderCount, Bytes.wrap(finished.toByteArray())));
    }
    pendingSenderCount.set(pendingSenderCount.get() - 1);
  }

  private void restartLoad(long requestTimeMs) {
    attempt.set(new Attempt(requestTimeMs, senderCount, Bytes.EMPTY));
    pendingSenderCount.set(senderCount);
  }

  private static TaskValue<Loss> openLoss(TaskState state) {
    return new TaskValue<>(state, LOSS_TABLE_NAME, Loss.CODEC, new Loss(0, 0));
  }
}
