package dev.ebb.cli.node;

import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.warmup.WarmUpRunner;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Confines the optimizing compiler to the idle time of a one-core node. One method can take it half
 * a second, and even at a low priority it then takes a quarter of every wave's CPU.
 *
 * <p>A new JVM may need the compiler to catch up. So the compiler gets its share back while records
 * are late anyway, and when it starves. See journal/decisions/latency-tail.md.
 */
final class CompilerPriority {
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

  private static final Duration MAX_QUEUE_DELAY = Duration.ofMillis(250);

  /** A worker clears the backlog of an ordinary stall within this many samples. */
  private static final int MAX_STARVED_SAMPLES = 3;

  private static final long MAX_STARVED_TICKS = 2;
  private static final int BOOST_SAMPLES = 8;

  /** The optimizing compiler's thread. */
  interface CompilerThread {
    ThreadSample readSample();

    void setIdlePolicy(boolean isIdle);
  }

  private final AtomicInteger warmUpCount = new AtomicInteger();
  private final AtomicBoolean hasBacklog = new AtomicBoolean();
  private ThreadSample previousSample = new ThreadSample(0, 0, false, true);
  private boolean isIdle;
  private int starvedSampleCount;
  private int remainingBoostSamples;

  /** Controls {@code thread} from {@code loop}, which must run no user code. */
  void start(EventLoop loop, CompilerThread thread) {
    loop.execute(() -> new AlignedTimer(loop, SAMPLE_INTERVAL, () -> updatePolicy(thread)));
  }

  /** Takes the age of the oldest block that waits for the CPU. Any thread may call it. */
  void recordQueueDelay(Duration delay) {
    if (delay.compareTo(MAX_QUEUE_DELAY) > 0) {
      hasBacklog.set(true);
    }
  }

  /** A warm-up delays no record, and would take a starved compiler for one that has finished. */
  WarmUpRunner boostDuringWarmUps(WarmUpRunner runner) {
    return (deployment, topologies, sample, isAwaited, onEnd) -> {
      warmUpCount.incrementAndGet();
      return runner.start(
          deployment,
          topologies,
          sample,
          isAwaited,
          hasSucceeded -> {
            warmUpCount.decrementAndGet();
            onEnd.accept(hasSucceeded);
          });
    };
  }

  /** Takes a sample. Call it once per {@link #SAMPLE_INTERVAL}. */
  void updatePolicy(CompilerThread thread) {
    addSample(thread.readSample());
    boolean mustBeIdle = remainingBoostSamples == 0 && warmUpCount.get() == 0;
    if (mustBeIdle != isIdle) {
      isIdle = mustBeIdle;
      thread.setIdlePolicy(isIdle);
    }
  }

  private void addSample(ThreadSample sample) {
    boolean isStarved =
        previousSample.isRunnable()
            && sample.isRunnable()
            && sample.ticks() - previousSample.ticks() <= MAX_STARVED_TICKS;
    previousSample = sample;
    if (hasBacklog.getAndSet(false)) {
      remainingBoostSamples = BOOST_SAMPLES;
    } else if (remainingBoostSamples > 0 && sample.isRunnable()) {
      remainingBoostSamples--;
    } else {
      starvedSampleCount = isStarved ? starvedSampleCount + 1 : 0;
      remainingBoostSamples = starvedSampleCount >= MAX_STARVED_SAMPLES ? BOOST_SAMPLES : 0;
    }
  }
}
