package dev.ebb.worker;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.WatchdogSession;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Candidate;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.graph.Speculation;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.worker.scheduler.RunningTasks;
import dev.ebb.worker.scheduler.RunningTasks.Turn;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches a worker's loop from another loop. While one call of user code blocks the worker, it
 * keeps the leader from fencing it. At the record timeout it reports the call, abandons it, and
 * interrupts it. If that fails it ends the process, since a JVM cannot stop a thread. A {@link
 * Speculation} is abandoned long before that. A loop that is slow outside user code also stays a
 * member, as long as it uses CPU time.
 *
 * <p>It measures time in its own checks, so a pause of the whole process does not count.
 */
final class Watchdog implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(15);

  /** Lets the worker replace its own session, which the leader may have closed as idle. */
  private static final Duration SESSION_CLOSE_DELAY = Duration.ofSeconds(3);

  /**
   * A replayed call is known to return, but its machine may be slower and its code not compiled.
   */
  private static final int REPLAY_TIMEOUT_FACTOR = 10;

  /** How long an abandoned call has to reach a check, and then to react to an interrupt. */
  private static final Duration INTERRUPT_DELAY = Duration.ofSeconds(1);

  /** For a loop that is blocked outside the tasks, and so has long been fenced. */
  private static final Duration LOOP_TIMEOUT = Duration.ofMinutes(1);

  /** A shorter gap between ticks endangers no heartbeat, and a session costs the leader a view. */
  private static final Duration MIN_BUSY_TIME = Duration.ofMillis(750);

  /** A loop that computes outside the tasks for longer is taken to be stuck. */
  private static final Duration MAX_BUSY_TIME = Duration.ofSeconds(10);

  /** On a fuller heap, collections silence the node, and any thread may get the error. */
  private static final double MAX_HEAP_USAGE = 0.8;

  /** A call is to blame for a full heap if this much was filled while it blocked the loop. */
  private static final double MAX_HEAP_GROWTH = 0.5;

  private record Progress(
      long tickCount, @Nullable Turn turn, CallGuard.@Nullable Position position) {}

  private final EventLoop loop;
  private final Duration recordTimeout;
  private final ControlPlane control;
  private final Incarnation worker;
  private final RunningTasks runningTasks;
  private final PipelineVersions versions;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private final AtomicLong tickCount = new AtomicLong();
  private final LongSupplier cpuTimeSampler;
  private final Cancellable checks;
  private volatile @Nullable Candidate candidate;
  private volatile boolean hasCallFailed;
  private volatile Duration longestCall = Duration.ZERO;
  private @Nullable Progress progress;
  private double initialHeapUsage;
  private Duration blockedTime = Duration.ZERO;
  private Duration timeSinceTick = Duration.ZERO;
  private long cpuNanos;
  private @Nullable WatchdogSession session;

  Watchdog(
      WorkerEnvironment environment,
      ControlPlane control,
      RunningTasks runningTasks,
      PipelineVersions versions) {
    this.versions = versions;
    this.control = control;
    this.runningTasks = runningTasks;
    loop = environment.systemLoop();
    recordTimeout = environment.recordTimeout();
    worker = control.getSelf().getIncarnation();
    candidate = control.getCandidate();
    cpuTimeSampler = environment.loop().getCpuTimeSampler();
    checks = new AlignedTimer(loop, CHECK_INTERVAL, this::checkProgress);
  }

  /** Shows that the worker's loop, which must be the caller, is not blocked. */
  void recordTick() {
    tickCount.incrementAndGet();
  }

  /** Shows that the worker reports an error itself, with the stack of its cause. */
  void recordCallFailure() {
    hasCallFailed = true;
  }

  /** Returns the longest time for which a real call has blocked this worker. */
  Duration getLongestCall() {
    return longestCall;
  }

  void setCandidate(@Nullable Candidate next) {
    candidate = next;
  }

  @Override
  public void close() {
    closed.complete(true);
    checks.cancel();
    loop.execute(this::releaseSession);
  }

  private void checkProgress() {
    Turn turn = runningTasks.findTurn();
    var current =
        new Progress(tickCount.get(), turn, turn == null ? null : turn.guard().getPosition());
    // A standby has no ticks.
    boolean hasTicked =
        progress == null || current.tickCount != progress.tickCount || current.tickCount == 0;
    blockedTime =
        !hasTicked && current.equals(progress) ? blockedTime.plus(CHECK_INTERVAL) : Duration.ZERO;
    progress = current;
    timeSinceTick = hasTicked ? Duration.ZERO : timeSinceTick.plus(CHECK_INTERVAL);
    Candidate next = candidate;
    if (hasTicked) {
      initialHeapUsage = loop.getHeapUsage();
      releaseSession();
    } else if (Speculation.isAnyRunning() && blockedTime.compareTo(recordTimeout) < 0) {
      checkSpeculation();
    } else if (turn != null) {
      checkTurn(turn);
    } else if (next != null) {
      checkCandidate(next);
    } else if (blockedTime.compareTo(LOOP_TIMEOUT) > 0) {
      throw new IllegalStateException(
          "the worker's loop has been blocked for " + LOOP_TIMEOUT.toSeconds() + " s");
    } else {
      checkBusyLoop();
    }
  }

  /** A loop that waits, as for a disk that hangs, uses no CPU time, and is left to be fenced. */
  private void checkBusyLoop() {
    long previousCpuNanos = cpuNanos;
    cpuNanos = cpuTimeSampler.getAsLong();
    if (cpuNanos > previousCpuNanos
        && timeSinceTick.compareTo(MIN_BUSY_TIME) >= 0
        && blockedTime.compareTo(MAX_BUSY_TIME) < 0) {
      reportBusyLoop();
    }
  }

  private void checkSpeculation() {
    Duration maxTimeout =
        Collections.max(
            List.of(recordTimeout.minus(Speculation.TIMEOUT), recordTimeout.dividedBy(2)));
    if (blockedTime.compareTo(maxTimeout) >= 0) {
      Speculation.abandonAll();
    } else {
      Speculation.abandonOverdue(blockedTime);
    }
    reportBlockingCall("it has been in a speculative call");
  }

  /** A call that has only just begun does not explain why the loop has not ticked. */
  private void reportBlockingCall(String description) {
    if (blockedTime.toSeconds() == 0) {
      reportBusyLoop();
    } else {
      openSession().reportBlockingCall(description + " for " + blockedTime.toSeconds() + " s");
    }
  }

  private void reportBusyLoop() {
    openSession()
        .reportBlockingCall("its loop has been busy for " + timeSinceTick.toMillis() + " ms");
  }

  private boolean hasFilledHeap() {
    return blockedTime.isPositive()
        && loop.getHeapUsage() > Math.max(MAX_HEAP_USAGE, initialHeapUsage + MAX_HEAP_GROWTH);
  }

  private void checkTurn(Turn turn) {
    longestCall = Collections.max(List.of(longestCall, blockedTime));
    CallGuard guard = turn.guard();
    Duration timeout =
        recordTimeout.multipliedBy(guard.isRepeatingBlock() ? REPLAY_TIMEOUT_FACTOR : 1);
    boolean hasFilledHeap = !guard.isRepeatingBlock() && hasFilledHeap();
    if (blockedTime.compareTo(timeout) < 0 && !hasFilledHeap) {
      reportBlockingCall(turn.task() + " has been in " + describeCall(guard));
      return;
    }
    StackTraceElement[] stack = turn.stackSampler().get();
    if (hasCallFailed && blockedTime.compareTo(timeout) < 0) {
      return;
    }
    var failure =
        new CallFailure(
            turn.task(),
            guard.findCall(),
            guard.qualifyReason(
                hasFilledHeap
                    ? "was about to cause an OutOfMemoryError"
                    : describeTimeout(timeout)),
            stack,
            Command.RecordFailedCall.Action.STOP,
            guard.listRecordsToSkip(),
            guard.isRepeatingBlock());
    new Exit(turn.task() + " failed " + failure.describeError(worker))
        .submitReport(failure.createCommand(worker), isInPipelineJar(stack) ? turn : null);
  }

  /** Only the classes of a pipeline's jar have the checks that end an abandoned call. */
  private static boolean isInPipelineJar(StackTraceElement[] stack) {
    return Arrays.stream(stack)
        .map(StackTraceElement::getClassLoaderName)
        .anyMatch(name -> name != null && !List.of("app", "platform").contains(name));
  }

  /** A deploy runs recent records through the candidate, outside the tasks' turns. */
  private void checkCandidate(Candidate next) {
    String subject = "version " + next.deployment().getVersion();
    if (blockedTime.compareTo(recordTimeout) < 0) {
      reportBlockingCall("it has been testing " + subject);
    } else {
      String error = "refuses " + subject + ": a recent record " + describeTimeout(recordTimeout);
      new Exit("this node " + error)
          .submitReport(
              new Command.RecordLoad(next.id(), worker, error), /* abandonedTurn= */ null);
    }
  }

  private String describeCall(CallGuard guard) {
    try {
      return Objects.toString(blockedTime.isZero() ? null : guard.findCall(), "a call");
    } catch (RuntimeException _) {
      return "a call"; // It has just returned, and its task has replaced the batch.
    }
  }

  private static String describeTimeout(Duration timeout) {
    return "exceeded the record timeout of " + timeout.toSeconds() + " s";
  }

  private WatchdogSession openSession() {
    if (session == null) {
      session = control.openWatchdogSession(loop);
    }
    return session;
  }

  private void releaseSession() {
    if (session != null) {
      loop.schedule(SESSION_CLOSE_DELAY, session::close);
      session = null;
    }
  }

  /**
   * Ends the process once the leader has stored a report, or has failed to do so in time. A worker
   * whose call can be abandoned closes instead, and joins again.
   */
  private final class Exit {
    private final String message;
    private final WatchdogSession reportSession = control.openWatchdogSession(loop);
    private final Cancellable reportTimer;

    Exit(String message) {
      this.message = message;
      checks.cancel();
      reportTimer = loop.schedule(REPORT_TIMEOUT, this::endProcess);
    }

    /** {@code abandonedTurn} is null if the call cannot be abandoned. */
    void submitReport(Command report, @Nullable Turn abandonedTurn) {
      reportSession.submit(
          report, abandonedTurn == null ? this::endProcess : () -> abandonCall(abandonedTurn));
    }

    /** It follows the report, which would be refused once the worker has fenced itself. */
    private void abandonCall(Turn turn) {
      reportTimer.cancel();
      reportSession.close();
      if (closed.isDone()) {
        return;
      }
      List<StageGraph> graphs = versions.listGraphs();
      Speculation call = Speculation.abandonRealCalls(graphs, ChainExecutor.class);
      var _ = closed.thenRun(call::close);
      loop.schedule(INTERRUPT_DELAY, () -> interruptIfBlocked(turn, graphs));
      endProcessUnless(() -> false, REPORT_TIMEOUT);
    }

    /** A call that has met no check waits within the JDK. The fenced worker can spare its files. */
    private void interruptIfBlocked(Turn turn, List<StageGraph> graphs) {
      if (closed.isDone() || graphs.stream().anyMatch(StageGraph::hasAbandonedCall)) {
        return;
      }
      graphs.forEach(StageGraph::recordAbandonedCall); // The call may catch the exception.
      turn.interrupter().run();
      endProcessUnless(() -> !isInPipelineJar(turn.stackSampler().get()), INTERRUPT_DELAY);
    }

    private void endProcessUnless(BooleanSupplier isClosing, Duration delay) {
      loop.schedule(
          delay,
          () -> {
            if (!closed.isDone() && !isClosing.getAsBoolean()) {
              endProcess();
            }
          });
    }

    private void endProcess() {
      throw new IllegalStateException(message);
    }
  }
}
