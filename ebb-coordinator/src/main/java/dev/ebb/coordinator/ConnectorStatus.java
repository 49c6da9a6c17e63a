package dev.ebb.coordinator;

import org.jspecify.annotations.Nullable;

/**
 * A connector in the {@link ClusterStatus}.
 *
 * @param state "starting", "running", "retrying", "failed", "refused", "stopping", "released",
 *     "stopped" or "interrupted"
 * @param copiedRecords since this leader's election
 * @param skippedRecords those that it has not copied for {@code --allow-loss} or {@code --skip},
 *     since then
 * @param error why it is retrying, has failed or is refused, or else null
 */
public record ConnectorStatus(
    String name,
    String type,
    String topic,
    String target,
    String state,
    boolean isDetached,
    long lagRecords,
    long copiedRecords,
    long skippedRecords,
    @Nullable String error) {
  /**
   * The answer to the renewal of a lease.
   *
   * @param connector null if the cluster has none of that name
   * @param isReplaced whether another command has started it since
   * @param isPrepared whether its start has succeeded, which the state "retrying" does not show
   */
  public record Lease(
      String clusterId,
      @Nullable ConnectorStatus connector,
      boolean isReplaced,
      boolean isPrepared) {}

  public boolean hasFailed() {
    return state.equals("failed") || state.equals("refused");
  }

  /** Returns whether the workers measure its lag. */
  public boolean hasLag() {
    return state.equals("running") || error != null;
  }
}
