package dev.ebb.worker.trace;

import dev.ebb.api.Pipeline;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.trace.Stall;
import dev.ebb.cluster.trace.TaskDiagnostics;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.cluster.trace.TraceReport;
import dev.ebb.cluster.trace.WaitKind;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.topic.TimestampRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Collects the traces that end on one worker, and its stalls, for its next report. */
public final class Tracer {
  /** A report has one trace for the records up to each of these quantiles of the latency. */
  private static final List<Double> STRATUM_ENDS =
      List.of(0.5, 0.75, 0.88, 0.94, 0.97, 0.985, 0.993, 1.0);

  private final EventLoop loop;
  private final NodeId self;
  private final Supplier<Map<Stall, Long>> processStalls;
  private final Supplier<NodeId> slowestReplica;
  private final ProducerDelays producerDelays = new ProducerDelays();
  private final Map<String, UnfetchedTraces> unfetchedByTopic = new HashMap<>();
  private final List<Trace> finishedTraces = new ArrayList<>();
  private Map<Integer, Map<String, Long>> stageNanos = new TreeMap<>();
  private final List<TaskDiagnostics> diagnostics = new ArrayList<>();
  private final Map<TaskId, Long> latestSessionIds = new HashMap<>();
  private final Set<Long> closedSessionIds = new HashSet<>();
  private Map<NodeId, Long> commitMsByReplica = new TreeMap<>();
  private long commitCount;
  private long maxStateReadMs;

  /**
   * Creates the tracer of the worker {@code self}.
   *
   * @param processStalls gives the stalls since its previous call, in milliseconds
   * @param slowestReplica gives the node that acknowledged the latest durable log entry last
   */
  public Tracer(
      EventLoop loop,
      NodeId self,
      Supplier<Map<Stall, Long>> processStalls,
      Supplier<NodeId> slowestReplica) {
    this.loop = loop;
    this.self = self;
    this.processStalls = processStalls;
    this.slowestReplica = slowestReplica;
  }

  public TaskTracer createTaskTracer(TaskId task) {
    return new TaskTracer(this, loop, self, task);
  }

  public void onBatchOffered(TaskId task, long sessionId) {
    latestSessionIds.put(task, sessionId);
  }

  public void onSessionClosed(long sessionId) {
    closedSessionIds.add(sessionId);
  }

  /** Reports that the traced record at {@code offset} has become readable. */
  public void onOutput(String topic, TaskId task, long offset, Trace trace) {
    UnfetchedTraces unfetched = unfetchedByTopic.get(topic);
    if (unfetched == null) {
      finishedTraces.add(trace);
    } else {
      unfetched.add(task, offset, trace);
    }
  }

  /** Reports that a consumer has fetched the records before {@code endOffset}. */
  public void onFetch(String topic, TaskId task, long endOffset) {
    if (topic.equals(Pipeline.DEAD_LETTER_TOPIC)) {
      return; // An operator reads it now and then, which is no consumer's delay.
    }
    long nowMs = loop.getWallTimeMs();
    unfetchedByTopic
        .computeIfAbsent(topic, _ -> new UnfetchedTraces())
        .removeFetched(
            task,
            endOffset,
            nowMs,
            trace -> finishedTraces.add(trace.extendUntil(nowMs, WaitKind.CONSUMER, self, self)));
  }

  /** Returns the report, and starts the next interval. */
  public TraceReport takeReport() {
    var stallsMs = new EnumMap<Stall, Long>(Stall.class);
    stallsMs.putAll(processStalls.get());
    stallsMs.put(Stall.COLD_STATE, maxStateReadMs);
    commitMsByReplica.replaceAll((_, totalMs) -> totalMs / commitCount);
    var report =
        new TraceReport(
            sampleTraces(),
            stallsMs,
            stageNanos,
            commitMsByReplica,
            List.copyOf(diagnostics),
            takeDisconnectedTasks());
    unfetchedByTopic.values().removeIf(unfetched -> unfetched.removeExpired(loop.getWallTimeMs()));
    finishedTraces.clear();
    stageNanos = new TreeMap<>();
    diagnostics.clear();
    commitMsByReplica = new TreeMap<>();
    commitCount = 0;
    maxStateReadMs = 0;
    return report;
  }

  /** Starts the trace of the record at {@code position} in a batch that is admitted now. */
  Trace startTrace(Input.Produced input, TimestampRange timestamps, double position) {
    long arrivalTimeMs = input.originTimeMs();
    long waitMs =
        producerDelays.estimateWaitMs(
            input.batch().producerId(), arrivalTimeMs, timestamps, position);
    return new Trace(input.recordCount(), arrivalTimeMs - waitMs, List.of())
        .extendUntil(arrivalTimeMs, WaitKind.PRODUCER, self, self)
        .extendUntil(loop.getWallTimeMs(), WaitKind.QUEUE, self, self);
  }

  Trace appendCommit(Trace trace) {
    NodeId replica = slowestReplica.get();
    Trace committed = trace.extendUntil(loop.getWallTimeMs(), WaitKind.COMMIT, replica, self);
    commitMsByReplica.merge(replica, committed.endTimeMs() - trace.endTimeMs(), Long::sum);
    commitCount++;
    return committed;
  }

  void addDiagnostics(TaskDiagnostics task) {
    diagnostics.add(task);
  }

  void addTaskTimes(int chain, Map<String, Long> taskStageNanos, long stateReadMs) {
    Map<String, Long> chainNanos = stageNanos.computeIfAbsent(chain, _ -> new TreeMap<>());
    taskStageNanos.forEach((stage, nanos) -> chainNanos.merge(stage, nanos, Long::sum));
    maxStateReadMs = Math.max(maxStateReadMs, stateReadMs);
  }

  private List<TaskId> takeDisconnectedTasks() {
    List<TaskId> tasks =
        latestSessionIds.entrySet().stream()
            .filter(entry -> closedSessionIds.contains(entry.getValue()))
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    closedSessionIds.clear();
    return tasks;
  }

  /** Returns the median trace of each stratum, with the weight of the whole stratum. */
  private List<Trace> sampleTraces() {
    finishedTraces.sort(Comparator.comparingLong(Trace::getDurationMs));
    long totalWeight = finishedTraces.stream().mapToLong(Trace::weight).sum();
    var samples = new ArrayList<Trace>();
    long startRank = 0;
    for (double quantile : STRATUM_ENDS) {
      long endRank = (long) (quantile * (double) totalWeight);
      if (endRank > startRank) {
        samples.add(findTraceAtRank((startRank + endRank) / 2).withWeight(endRank - startRank));
      }
      startRank = endRank;
    }
    return samples;
  }

  private Trace findTraceAtRank(long rank) {
    int index = 0;
    for (long remaining = rank; remaining >= finishedTraces.get(index).weight(); index++) {
      remaining -= finishedTraces.get(index).weight();
    }
    return finishedTraces.get(index);
  }
}
