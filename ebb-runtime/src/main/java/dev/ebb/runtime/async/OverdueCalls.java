package dev.ebb.runtime.async;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * One task's cancelled calls whose functions have not returned. Each takes capacity from its
 * timeout on, also if an earlier version or owner has made it.
 */
public final class OverdueCalls {
  /** It has no reference to the call, which would retain a departed task. */
  private record Entry(String stageName, Future<?> returned, long deadlineMs) {}

  private final List<Entry> entries = new ArrayList<>();
  private Map<String, Integer> remoteCountsByStage = Map.of();
  private volatile Runnable onReturn = () -> {};

  /** Returns the timed-out calls on this worker. A stage with 0 has some that may yet time out. */
  public Map<String, Integer> countLocalCalls(long nowMs) {
    entries.removeIf(entry -> entry.returned.isDone());
    var counts = new TreeMap<String, Integer>();
    entries.forEach(
        entry -> counts.merge(entry.stageName, entry.deadlineMs <= nowMs ? 1 : 0, Integer::sum));
    return counts;
  }

  /** Sets the sums of the other workers' {@link #countLocalCalls}. */
  public void setRemoteCounts(Map<String, Integer> countsByStage) {
    remoteCountsByStage = countsByStage;
  }

  int countCalls(String stageName, long nowMs) {
    return (entries.isEmpty() ? 0 : countLocalCalls(nowMs).getOrDefault(stageName, 0))
        + remoteCountsByStage.getOrDefault(stageName, 0);
  }

  /** Has {@code action} run, on any thread, whenever a function returns. */
  void setReturnAction(Runnable action) {
    onReturn = action;
  }

  void addCall(String stageName, RunningCall call, long deadlineMs) {
    CompletableFuture<?> returned = call.getReturn();
    if (!returned.isDone()) {
      entries.add(new Entry(stageName, returned, deadlineMs));
      var _ = returned.thenRun(() -> onReturn.run());
    }
  }

  boolean hasReturnedCalls() {
    return entries.stream().anyMatch(entry -> entry.returned.isDone());
  }
}
