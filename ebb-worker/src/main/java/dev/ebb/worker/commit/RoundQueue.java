package dev.ebb.worker.commit;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Decides when the rounds of one kind of input start, and when they are committed, which is in the
 * same order. A round starts at the end of a wave, or at a tick if no wave is expected.
 */
final class RoundQueue implements AutoCloseable {
  private static final class StartedRound {
    final Round round = new Round();

    /** The blocks of the last chain with prompt inputs, whose records are nearest to an output. */
    final Round leadingPart = new Round();

    final long startNanos;
    long partialCommitNanos = Long.MAX_VALUE;

    StartedRound(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  /** Each commit takes time from a saturated worker, whose triggers could cause six an interval. */
  private static final int MAX_SATURATED_ROUNDS_PER_INTERVAL = 2;

  private final EventLoop loop;
  private final Supplier<Duration> flushInterval;
  private final BooleanSupplier isSaturated;
  private final IntPredicate isPromptChain;
  private final Consumer<LoggedTask> sealer;
  private final Consumer<Round> committer;
  private final DeadlineTimer startTimer;
  private final DeadlineTimer commitTimer;
  private final Map<Integer, RoundTrigger> triggersByUpstream = new HashMap<>();
  private final ArrayDeque<StartedRound> startedRounds = new ArrayDeque<>();
  private Round nextRound = new Round();
  private boolean hasNextRoundPassedTick;
  private long sealNanos;
  private long tickNanos = Long.MIN_VALUE;

  /** The blocks that have missed the latest commit. They must not wait for another wave. */
  private Round lateRound = new Round();

  RoundQueue(
      EventLoop loop,
      Supplier<Duration> flushInterval,
      BooleanSupplier isSaturated,
      IntPredicate isPromptChain,
      Consumer<LoggedTask> sealer,
      Consumer<Round> committer) {
    this.loop = loop;
    this.flushInterval = flushInterval;
    this.isSaturated = isSaturated;
    this.isPromptChain = isPromptChain;
    this.sealer = sealer;
    this.committer = committer;
    sealNanos = loop.getNanoTime();
    startTimer = new DeadlineTimer(loop, this::startRound);
    commitTimer = new DeadlineTimer(loop, this::commitFinishedRounds);
  }

  Round getNextRound() {
    return nextRound;
  }

  /** Returns the trigger for the waves from {@code upstream}, each of which starts a round. */
  RoundTrigger getTrigger(int upstream) {
    return triggersByUpstream.computeIfAbsent(
        upstream, _ -> new RoundTrigger(loop, flushInterval, this::startRoundAfterWave));
  }

  /** Starts a round for the inputs that belong to no wave, unless one is about to do that. */
  void onTick() {
    tickNanos = loop.getNanoTime();
    long delayNanos = 0;
    for (RoundTrigger trigger : triggersByUpstream.values()) {
      delayNanos = Math.max(delayNanos, trigger.getNanosUntilOverdue());
    }
    if (delayNanos == 0 || hasNextRoundPassedTick) {
      startRound();
    } else {
      hasNextRoundPassedTick = true;
      startTimer.setDeadline(loop.getNanoTime() + delayNanos);
    }
  }

  void startRound() {
    sealNextRound();
    commitFinishedRounds();
  }

  /** Commits the rounds that have nothing to wait for, and returns whether there were any. */
  boolean commitFinishedRounds() {
    boolean hasCommitted = false;
    while (!startedRounds.isEmpty()) {
      long commitNanos = findCommitNanos(startedRounds.getFirst());
      if (commitNanos > loop.getNanoTime()) {
        commitTimer.setDeadline(commitNanos);
        break;
      }
      commitTimer.cancel();
      commitRound(startedRounds.removeFirst().round);
      hasCommitted = true;
    }
    if (!lateRound.getTasks().isEmpty() && !lateRound.hasUnfinishedTask(_ -> true)) {
      commitRound(lateRound);
      return true;
    }
    return hasCommitted;
  }

  /** Seals all inputs, and moves all rounds into {@code target}, which the caller must commit. */
  void drainInto(Round target) {
    sealNextRound();
    startedRounds.forEach(started -> target.mergeRound(started.round));
    startedRounds.clear();
  }

  boolean hasStartedRoundWith(LoggedTask task) {
    for (StartedRound started : startedRounds) {
      if (started.round.getTasks().contains(task)) {
        return true;
      }
    }
    return false;
  }

  boolean hasRoundWith(LoggedTask task) {
    return hasStartedRoundWith(task) || nextRound.getTasks().contains(task);
  }

  @Override
  public void close() {
    startTimer.close();
    commitTimer.close();
    triggersByUpstream.values().forEach(RoundTrigger::close);
    startedRounds.clear();
    lateRound = new Round();
  }

  private void startRoundAfterWave() {
    long earliestNanos =
        sealNanos + flushInterval.get().toNanos() / MAX_SATURATED_ROUNDS_PER_INTERVAL;
    if (loop.getNanoTime() - earliestNanos < 0 && isSaturated.getAsBoolean()) {
      hasNextRoundPassedTick = true; // A tick must not postpone it further.
      startTimer.setDeadline(earliestNanos);
    } else {
      startRound();
    }
  }

  private void commitRound(Round round) {
    lateRound = round.copyUnfinishedPart();
    committer.accept(round);
  }

  /** A straggler joins the round of the same interval, if that is still being processed. */
  private void sealNextRound() {
    long nowNanos = loop.getNanoTime();
    if (startedRounds.isEmpty() || startedRounds.getLast().startNanos < tickNanos) {
      startedRounds.add(new StartedRound(nowNanos));
    }
    sealNanos = nowNanos;
    Round round = nextRound;
    nextRound = new Round();
    hasNextRoundPassedTick = false;
    startTimer.cancel();
    triggersByUpstream.values().forEach(RoundTrigger::cancelRun);
    StartedRound started = startedRounds.getLast();
    started.round.mergeRound(round);
    var tasks = new ArrayList<>(round.getTasks());
    // A sealer that gives a task the next turn thus runs the later chains first.
    tasks.sort(Comparator.comparingInt(task -> task.getId().chain()));
    listLeadingTasks(tasks).forEach(task -> started.leadingPart.addTask(task, 0));
    tasks.forEach(sealer);
  }

  /** Returns the tasks of the last prompt chain. {@code tasks} is sorted by chain. */
  private List<LoggedTask> listLeadingTasks(List<LoggedTask> tasks) {
    var leadingTasks = new ArrayList<LoggedTask>();
    for (LoggedTask task : tasks.reversed()) {
      int chain = task.getId().chain();
      if (leadingTasks.isEmpty()
          ? isPromptChain.test(chain)
          : chain == leadingTasks.getFirst().getId().chain()) {
        leadingTasks.add(task);
      }
    }
    return leadingTasks;
  }

  /**
   * A round waits up to an interval for the CPU. It waits only briefly for state reads, and for the
   * earlier chains once its leading part is processed.
   */
  private long findCommitNanos(StartedRound started) {
    long nowNanos = loop.getNanoTime();
    long deadlineNanos = started.startNanos + flushInterval.get().toNanos();
    if (started.round.hasUnfinishedTask(LoggedTask::canProcess)) {
      if (started.leadingPart.getTasks().isEmpty()
          || started.leadingPart.hasUnfinishedTask(_ -> true)) {
        return deadlineNanos;
      }
    } else if (!started.round.hasUnfinishedTask(LoggedTask::isWaitingForStore)) {
      return nowNanos;
    }
    long timeoutNanos = RoundTrigger.computeTimeoutNanos(flushInterval.get());
    started.partialCommitNanos = Math.min(started.partialCommitNanos, nowNanos + timeoutNanos / 2);
    return Math.min(deadlineNanos, started.partialCommitNanos);
  }
}
