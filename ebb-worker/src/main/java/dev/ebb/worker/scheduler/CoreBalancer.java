package dev.ebb.worker.scheduler;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;

/** Moves tasks between the cores of a worker, so that their execution times are about equal. */
final class CoreBalancer<T> {
  static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A move must take this fraction off the busiest core, so that noise moves nothing. */
  private static final double MIN_GAIN = 0.03;

  private final int coreCount;
  private final ToIntFunction<T> getCoreIndex;
  private final ObjIntConsumer<T> moveToCore;
  private final Map<T, Long> nanosByTask = new LinkedHashMap<>();
  private long intervalStartNanos;

  CoreBalancer(int coreCount, ToIntFunction<T> getCoreIndex, ObjIntConsumer<T> moveToCore) {
    this.coreCount = coreCount;
    this.getCoreIndex = getCoreIndex;
    this.moveToCore = moveToCore;
  }

  void recordExecution(T task, long nanos) {
    nanosByTask.merge(task, nanos, Long::sum);
  }

  void rebalanceIfDue(long nowNanos) {
    if (Math.abs(nowNanos - intervalStartNanos) < INTERVAL_NANOS) {
      return;
    }
    intervalStartNanos = nowNanos;
    long[] nanosByCore = new long[coreCount];
    nanosByTask.forEach((task, nanos) -> nanosByCore[getCoreIndex.applyAsInt(task)] += nanos);
    for (int moveCount = 0; moveCount < coreCount; moveCount++) {
      relieveBusiestCore(nanosByCore);
    }
    nanosByTask.clear();
  }

  private void relieveBusiestCore(long[] nanosByCore) {
    int source = 0;
    int target = 0;
    for (int core = 1; core < coreCount; core++) {
      source = nanosByCore[core] > nanosByCore[source] ? core : source;
      target = nanosByCore[core] < nanosByCore[target] ? core : target;
    }
    long excessNanos = nanosByCore[source] - nanosByCore[target];
    double bestGainNanos = MIN_GAIN * (double) nanosByCore[source];
    T best = null;
    for (Map.Entry<T, Long> entry : nanosByTask.entrySet()) {
      long gainNanos = Math.min(entry.getValue(), excessNanos - entry.getValue());
      if (getCoreIndex.applyAsInt(entry.getKey()) == source && (double) gainNanos > bestGainNanos) {
        best = entry.getKey();
        bestGainNanos = (double) gainNanos;
      }
    }
    if (best != null) {
      long nanos = Objects.requireNonNull(nanosByTask.remove(best));
      nanosByCore[source] -= nanos;
      nanosByCore[target] += nanos;
      moveToCore.accept(best, target);
    }
  }
}
