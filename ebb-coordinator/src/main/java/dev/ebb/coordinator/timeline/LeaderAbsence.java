package dev.ebb.coordinator.timeline;

import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * How long a coordinator has been without a leader. Nobody can write the history meanwhile, so the
 * next leader adds the outage.
 */
public final class LeaderAbsence implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** An election takes up to 2.4 s, and may need a second round. */
  private static final long MAX_ELECTION_NANOS = Duration.ofSeconds(6).toNanos();

  private final EventLoop loop;
  private final BooleanSupplier hasLeader;
  private final Cancellable timer;
  private long checkNanos;
  private long presenceNanos;

  /** After its own pause, a coordinator believes in the earlier leader until its next timeout. */
  private long doubtEndNanos;

  public LeaderAbsence(EventLoop loop, BooleanSupplier hasLeader) {
    this.loop = loop;
    this.hasLeader = hasLeader;
    checkNanos = loop.getNanoTime();
    presenceNanos = checkNanos;
    doubtEndNanos = checkNanos;
    timer = new AlignedTimer(loop, CHECK_INTERVAL, this::checkLeader);
  }

  /** Returns the time without a leader that ends now, if no election explains it. */
  public Optional<Duration> takeOutage() {
    long durationNanos = loop.getNanoTime() - presenceNanos;
    presenceNanos = loop.getNanoTime();
    return Optional.of(Duration.ofNanos(durationNanos))
        .filter(_ -> durationNanos > MAX_ELECTION_NANOS);
  }

  @Override
  public void close() {
    timer.cancel();
  }

  private void checkLeader() {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - checkNanos > MAX_ELECTION_NANOS) {
      doubtEndNanos = nowNanos + MAX_ELECTION_NANOS;
    }
    checkNanos = nowNanos;
    if (nowNanos - doubtEndNanos >= 0 && hasLeader.getAsBoolean()) {
      presenceNanos = nowNanos;
    }
  }
}
