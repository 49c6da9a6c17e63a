package dev.ebb.coordinator.diagnosis;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Counters;
import dev.ebb.cluster.control.ErrorTypes;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment.ChainDescriptor;
import dev.ebb.cluster.trace.TaskDiagnostics;
import dev.ebb.coordinator.diagnosis.Diagnosis.DeadLetterGroup;
import dev.ebb.coordinator.diagnosis.Diagnosis.HotKey;
import dev.ebb.coordinator.diagnosis.Diagnosis.StageLoad;
import dev.ebb.coordinator.diagnosis.Diagnosis.WaitingRecord;
import dev.ebb.coordinator.latency.LateWindows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps what one leader needs of the reports for a {@link Diagnosis}. */
public final class Diagnostician {
  private static final long REPORT_LIFETIME_MS = 5000;

  /** The workers' reports of one moment arrive within this time. */
  private static final long REPORT_SKEW_MS = 1500;

  private final long latencyLimitMs;
  private final Map<NodeId, RecentReports> reportsByNode = new TreeMap<>();
  private final Map<TaskId, InputProgress> progressByTask = new TreeMap<>();

  /** Until when producers may wait for each failed node. */
  private final Map<NodeId, Long> failureEndsMs = new TreeMap<>();

  /** Until a task's first input, or the end of the failure. */
  private final Map<TaskId, Long> failureTimesByUnseenTask = new TreeMap<>();

  private long admissionTimeMs;
  private long disconnectionTimeMs;

  public Diagnostician(Duration latencyLimit) {
    latencyLimitMs = latencyLimit.toMillis();
  }

  public void addReport(NodeId node, WorkerReport report, long nowMs) {
    reportsByNode.computeIfAbsent(node, _ -> new RecentReports()).addReport(report, nowMs);
    Set<TaskId> throttlingTasks =
        report.traces().tasks().stream()
            .filter(TaskDiagnostics::isThrottling)
            .map(TaskDiagnostics::task)
            .collect(Collectors.toSet());
    failureEndsMs.values().removeIf(endMs -> endMs <= nowMs);
    // A failed task's next owner has not seen its producers, so it cannot tell that they have left.
    boolean hasInputEnded = admissionTimeMs - disconnectionTimeMs < REPORT_SKEW_MS;
    boolean mayBlockProducers =
        !throttlingTasks.isEmpty() || (!failureEndsMs.isEmpty() && !hasInputEnded);
    for (TaskReport task : report.tasks()) {
      if (task.ingressRecords() > 0) {
        admissionTimeMs = nowMs;
      }
      if (task.phase() != TaskReport.Phase.RECOVERING) {
        progressByTask
            .computeIfAbsent(
                task.task(), _ -> new InputProgress(nowMs - report.intervalNanos() / 1_000_000))
            .addReport(task, throttlingTasks.contains(task.task()), mayBlockProducers, nowMs);
        if (task.ingressRecords() > 0 || failureEndsMs.isEmpty()) {
          failureTimesByUnseenTask.remove(task.task());
        }
        inferInput(task.task(), nowMs);
      }
    }
    for (TaskId task : report.traces().disconnectedTasks()) {
      disconnectionTimeMs = nowMs;
      Optional.ofNullable(progressByTask.get(task)).ifPresent(InputProgress::addDisconnection);
    }
  }

  /** Reports that {@code node} has failed, which its clients may notice only at their timeout. */
  public void addFailure(NodeId node, long nowMs) {
    failureEndsMs.put(node, nowMs + InputProgress.PRODUCER_TIMEOUT_MS);
  }

  /**
   * Reports that the owner of {@code tasks} has been silent since {@code startMs} at the latest.
   */
  public void addFailedTasks(List<TaskId> tasks, long startMs) {
    tasks.stream()
        .filter(task -> !progressByTask.containsKey(task))
        .forEach(task -> failureTimesByUnseenTask.put(task, startMs));
  }

  /** Reports that a node has joined, so that it answers its clients again. */
  public void addJoin(NodeId node) {
    failureEndsMs.remove(node);
  }

  /** Discards the reports of a fenced worker. */
  public void removeWorker(NodeId node) {
    reportsByNode.remove(node);
  }

  public double estimateOfferedRate(long nowMs) {
    return progressByTask.values().stream()
        .mapToDouble(progress -> progress.estimateOfferedRate(nowMs))
        .sum();
  }

  /**
   * Returns the p99 of the time that the offered records have waited for their admission so far.
   */
  public long computeAdmissionLagP99Ms(long nowMs) {
    List<WorkerReport.LatencyCount> lags =
        progressByTask.values().stream()
            .map(
                progress ->
                    new WorkerReport.LatencyCount(
                        Math.clamp(progress.getLagMs(nowMs), 0, Integer.MAX_VALUE),
                        Math.round(progress.estimateOfferedRate(nowMs))))
            .toList();
    return Objects.requireNonNullElse(WorkerReport.LatencyCount.computeQuantileMs(lags, 0.99), 0);
  }

  /** Returns the oldest record that is known to wait, if its age exceeds the latency limit. */
  public Optional<WaitingRecord> findOldestRecord(long nowMs) {
    var records = new ArrayList<WaitingRecord>();
    progressByTask.forEach(
        (task, progress) -> {
          long lagMs = progress.getLagMs(nowMs);
          if (lagMs > latencyLimitMs) {
            String location =
                progress.isInterrupted(nowMs)
                    ? "for " + task + ", which does not report"
                    : "in a producer of " + task;
            records.add(new WaitingRecord(lagMs, location));
          }
        });
    for (Map.Entry<NodeId, RecentReports> entry : getCurrentReports(nowMs).entrySet()) {
      for (TaskDiagnostics task : entry.getValue().getLatest().traces().tasks()) {
        if (task.oldestInputAgeMs() > latencyLimitMs) {
          records.add(
              new WaitingRecord(
                  task.oldestInputAgeMs(), "in " + task.task() + " on " + entry.getKey()));
        }
      }
    }
    return records.stream().max(Comparator.comparingLong(WaitingRecord::ageMs));
  }

  /** See {@link Diagnosis#delayMs}. */
  public @Nullable Long computeDelayMs(long nowMs) {
    Integer p99Ms =
        LateWindows.computeClientP99Ms(
            getCurrentReports(nowMs).values().stream().map(RecentReports::getLatest).toList());
    return Stream.concat(
            Stream.ofNullable(p99Ms).map(Long::valueOf),
            findOldestRecord(nowMs).map(WaitingRecord::ageMs).stream())
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  public Diagnosis createDiagnosis(
      List<ChainDescriptor> chains, Counters counters, boolean includesKeys, long nowMs) {
    Map<NodeId, RecentReports> reports = getCurrentReports(nowMs);
    var stages = new ArrayList<StageLoad>();
    var hotKeys = new ArrayList<HotKey>();
    for (int chain = 0; chain < chains.size(); chain++) {
      List<String> stageNames = chains.get(chain).stageNames();
      // A stage and its output topic may have the same name.
      for (String stage : stageNames.stream().distinct().toList()) {
        stages.add(
            new StageLoad(
                stageNames.getFirst(), stage, sumStageCores(reports.values(), chain, stage)));
      }
      if (!stageNames.isEmpty()) {
        hotKeys.addAll(
            new HotKeys(reports, chain, latencyLimitMs)
                .listKeys(stageNames.getFirst(), includesKeys));
      }
    }
    return new Diagnosis(
        estimateOfferedRate(nowMs),
        computeOfferedRateAgeMs(nowMs),
        reports.values().stream()
            .mapToDouble(
                each -> each.computeChainRate(_ -> true, RecentReports.ChainTotals::ingressRecords))
            .sum(),
        computeDelayMs(nowMs),
        findOldestRecord(nowMs).orElse(null),
        stages,
        hotKeys,
        hotKeys.stream()
            .filter(HotKey::limitsRate)
            .findFirst()
            .map(Diagnostician::describeLimit)
            .orElse(null),
        listDeadLetterGroups(counters));
  }

  /** Weights each task's lag by its share of the rate. */
  private long computeOfferedRateAgeMs(long nowMs) {
    double rate = estimateOfferedRate(nowMs);
    return rate == 0
        ? 0
        : Math.round(
            progressByTask.values().stream()
                    .mapToDouble(each -> each.estimateOfferedRate(nowMs) * each.getLagMs(nowMs))
                    .sum()
                / rate);
  }

  /**
   * A task whose owner has failed before it has reported to this leader has no known input. If most
   * other tasks of its chain have steady input, its own waits in a producer.
   */
  private void inferInput(TaskId task, long nowMs) {
    Long failureMs = failureTimesByUnseenTask.get(task);
    if (failureMs == null) {
      return;
    }
    List<InputProgress> others =
        progressByTask.entrySet().stream()
            .filter(
                entry ->
                    entry.getKey().chain() == task.chain()
                        && !failureTimesByUnseenTask.containsKey(entry.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    double[] rates =
        others.stream()
            .filter(each -> each.isAdmitting(nowMs))
            .mapToDouble(each -> each.estimateOfferedRate(nowMs))
            .toArray();
    if (2 * rates.length > others.size()) {
      Objects.requireNonNull(progressByTask.get(task))
          .assumeSteadyInput(failureMs, Arrays.stream(rates).average().orElseThrow());
    }
  }

  private Map<NodeId, RecentReports> getCurrentReports(long nowMs) {
    reportsByNode
        .values()
        .removeIf(reports -> nowMs - reports.getArrivalTimeMs() > REPORT_LIFETIME_MS);
    return reportsByNode;
  }

  private static double sumStageCores(Collection<RecentReports> workers, int chain, String stage) {
    ToLongFunction<WorkerReport> nanos =
        report ->
            report.traces().stageNanos().getOrDefault(chain, Map.of()).getOrDefault(stage, 0L);
    return workers.stream().mapToDouble(reports -> reports.computeRate(nanos)).sum() / 1e9;
  }

  /** Omits the key, since every reader of the status gets this text. */
  private static String describeLimit(HotKey key) {
    return "one key of %s saturates a core of node-%d, so more workers cannot help"
        .formatted(key.task(), key.node());
  }

  private static List<DeadLetterGroup> listDeadLetterGroups(Counters counters) {
    return counters.listCounts().stream()
        .flatMap(
            count ->
                ErrorTypes.findErrorType(count)
                    .map(error -> DeadLetterGroup.create(count.stage(), error, count.value()))
                    .stream())
        .sorted(Comparator.comparingLong(DeadLetterGroup::count).reversed())
        .toList();
  }
}
