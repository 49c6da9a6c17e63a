package dev.ebb.benchmarks.search;

import dev.ebb.benchmarks.checker.ReceiptListener;
import dev.ebb.benchmarks.cluster.AdminClient;
import dev.ebb.benchmarks.cluster.ClusterStatus;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;

/** Controls a running cluster's planner, and the rate of its load. */
public final class Testbed {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration STATUS_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration MAX_TRANSITION_BACKLOG = Duration.ofSeconds(1);
  private static final Duration DRAINED_SILENCE = Duration.ofMillis(400);
  private static final Duration MIGRATION_SILENCE = Duration.ofMillis(1_500);

  /** Ends the wait for a strategy that never stops moving tasks. */
  private static final Duration REBALANCE_TIMEOUT = Duration.ofSeconds(40);

  final LatencyTimeline timeline = new LatencyTimeline();
  private final AdminClient admin;
  private final Path selectionFile;
  private final Workload workload;
  private final LoadClock clock;
  private int selectionId;
  private double rate;
  private volatile String latestState = "";

  /** Takes a {@code workload} of constant rate, and pauses its {@code clock}. */
  public Testbed(AdminClient admin, Path selectionFile, Workload workload, LoadClock clock) {
    this.admin = admin;
    this.selectionFile = selectionFile;
    this.workload = workload;
    this.clock = clock;
    setRate(0);
  }

  /** Reads the time, and returns a listener that records outputs as received at that time. */
  public ReceiptListener stampReceipt() {
    long receiptNanos = System.nanoTime();
    return (truck, timestamp, _, _) ->
        timeline.addReceipt(
            clock.getNanoTimeAt(workload.getSendMillis(truck, timestamp)), receiptNanos);
  }

  /** Returns the p99 of the last seconds, and the cluster's state. */
  public String describeState() {
    long second = timeline.getCurrentSecond();
    return "%5d s   p99 %5d ms   %s"
        .formatted(
            second,
            timeline.getLatencies(second - 6, second - 1).getValueAtPercentile(99),
            latestState);
  }

  double getMaxRate() {
    return workload.getProfile().getPeakRate();
  }

  void setRate(double newRate) {
    rate = newRate;
    clock.setSpeed(rate / getMaxRate());
  }

  /** Ends the load, a moment from now. */
  void endLoad() {
    workload.shortenLoad(clock.getMillis() + 1_000);
    setRate(getMaxRate());
  }

  ClusterStatus fetchStatus() throws IOException, InterruptedException {
    ClusterStatus status = admin.awaitReady(STATUS_TIMEOUT);
    latestState = status.describeWorkers();
    return status;
  }

  /** Starts a planner that has learned nothing, and lets it choose the count. */
  void selectPlanner(String planner) throws IOException {
    writeSelection(planner, 0, 0);
  }

  /** Moves the cluster to a fixed count and placement, and leaves it with no backlog. */
  void applyCandidate(Candidate candidate, int workerCount)
      throws IOException, InterruptedException {
    writeSelection(candidate.strategy(), workerCount, candidate.flushMillis());
    Instant start = Instant.now();
    Instant countReached = start;
    Instant lastMigration = start;
    while (!hasElapsed(lastMigration, MIGRATION_SILENCE)
        && !hasElapsed(countReached, REBALANCE_TIMEOUT)) {
      Thread.sleep(POLL_INTERVAL);
      drainBacklogAbove(MAX_TRANSITION_BACKLOG);
      ClusterStatus status = fetchStatus();
      if (status.workerCount() != workerCount
          || !status.planReason().startsWith("selection " + selectionId + ":")) {
        if (hasElapsed(start, STATUS_TIMEOUT)) {
          throw new IOException(
              "expected %d workers under selection %d of %s, but the status is: %s"
                  .formatted(workerCount, selectionId, selectionFile, status.describeWorkers()));
        }
        countReached = Instant.now();
        lastMigration = countReached;
      } else if (status.migrationsInProgress() > 0) {
        lastMigration = Instant.now();
      }
    }
    drainBacklogAbove(Duration.ofMillis(Criterion.LIMIT_MILLIS));
  }

  /** Pauses the load until the cluster is idle, if its backlog exceeds {@code maxBacklog}. */
  void drainBacklogAbove(Duration maxBacklog) throws InterruptedException {
    if (rate > 0 && timeline.estimateBacklog().compareTo(maxBacklog) > 0) {
      double previousRate = rate;
      setRate(0);
      do {
        Thread.sleep(DRAINED_SILENCE);
      } while (timeline.getTimeSinceReceipt().compareTo(DRAINED_SILENCE) < 0);
      setRate(previousRate);
      Thread.sleep(DRAINED_SILENCE);
    }
  }

  private void writeSelection(String planner, int workerCount, int flushMillis) throws IOException {
    String content =
        "id=%d\nplanner=%s\nworkers=%d\nflush_ms=%d\nrate=%s\n"
            .formatted(++selectionId, planner, workerCount, flushMillis, rate);
    Path temporaryFile = selectionFile.resolveSibling(selectionFile.getFileName() + ".tmp");
    Files.move(
        Files.writeString(temporaryFile, content), selectionFile, StandardCopyOption.ATOMIC_MOVE);
  }

  private static boolean hasElapsed(Instant start, Duration duration) {
    return Instant.now().isAfter(start.plus(duration));
  }
}
