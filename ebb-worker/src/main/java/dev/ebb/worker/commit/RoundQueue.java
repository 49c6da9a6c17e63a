package dev.ebb.worker.commit;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Decides when the rounds of one kind of input start, and when they are committed, which is in the
 * same order. A round starts at the end of a wave, or at a tick if no wave is expected.
 */
final class RoundQueue implements AutoCloseable {
  private static final class StartedRound {
    final Round round = new Round();
    final long startNanos;
    long storeDeadlineNanos = Long.MAX_VALUE;

    StartedRound(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private final EventLoop loop;
  private final Supplier<Duration> flushInterval;
  private final Consumer<LoggedTask> sealer;
  private final Consumer<Round> committer;
  private final DeadlineTimer startTimer;
  private final DeadlineTimer commitTimer;
  private final Map<Integer, RoundTrigger> triggersByUpstream = new HashMap<>();
  private final ArrayDeque<StartedRound> startedRounds = new ArrayDeque<>();
  private Round nextRound = new Round();
  private boolean hasNextRoundPassedTick;
  private long tickNanos = Long.MIN_VALUE;

  /** The blocks that have missed the latest commit. They must not wait for another wave. */
  private Round lateRound = new Round();

  RoundQueue(
      EventLoop loop,
      Supplier<Duration> flushInterval,
      Consumer<LoggedTask> sealer,
      Consumer<Round> committer) {
    this.loop = loop;
    this.flushInterval = flushInterval;
    this.sealer = sealer;
    this.committer = committer;
    startTimer = new DeadlineTimer(loop, this::startRound);
    commitTimer = new DeadlineTimer(loop, this::commitFinishedRounds);
  }

  Round getNextRound() {
    return nextRound;
  }

  /** Returns the trigger for the waves from {@code upstream}, each of which starts a round. */
  RoundTrigger getTrigger(int upstream) {
    return triggersByUpstream.computeIfAbsent(
        upstream, _ -> new RoundTrigger(loop, flushInterval, this::startRound));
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
    Round round = nextRound;
    nextRound = new Round();
    hasNextRoundPassedTick = false;
    startTimer.cancel();
    triggersByUpstream.values().forEach(RoundTrigger::cancelRun);
    startedRounds.getLast().round.mergeRound(round);
    round.getTasks().forEach(sealer);
  }

  /** A round waits up to an interval for the CPU, and after that only briefly for state reads. */
  private long findCommitNanos(StartedRound started) {
    long nowNanos = loop.getNanoTime();
    long deadlineNanos = started.startNanos + flushInterval.get().toNanos();
    if (started.round.hasUnfinishedTask(LoggedTask::canProcess)) {
      return deadlineNanos;
    }
    if (!started.round.hasUnfinishedTask(LoggedTask::isWaitingForStore)) {
      return nowNanos;
    }
    long timeoutNanos = RoundTrigger.computeTimeoutNanos(flushInterval.get());
    started.storeDeadlineNanos = Math.min(started.storeDeadlineNanos, nowNanos + timeoutNanos / 2);
    return Math.min(deadlineNanos, started.storeDeadlineNanos);
  }
}
