package dev.ebb.cli.node;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Divides one CPU between a worker's loop and the optimizing compiler. A warm JVM still compiles
 * for a few percent of the time, in bursts that would make waves late, so its compiler gets a lower
 * priority. Raising that again needs privileges, so a loop that stays saturated while there is code
 * to compile pauses instead. See journal/decisions/load-shedding.md.
 */
final class CompilerShare {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  // A JVM is warm once it has had load and little to compile at this many checks in a row.
  private static final int WARM_CHECK_COUNT = 3;
  private static final double MIN_LOADED_SHARE = 0.15;
  private static final double MAX_WARM_COMPILING_SHARE = 0.1;

  private static final double MIN_SATURATED_SHARE = 0.98;

  /** A compiler with work gets more than this by its priority alone. */
  private static final double MIN_COMPILING_SHARE = 0.03;

  private static final Duration PAUSE = Duration.ofMillis(2);
  private static final Duration TIME_BETWEEN_PAUSES = Duration.ofMillis(3);

  private final EventLoop loop;
  private final LongSupplier busyNanos;
  private final LongSupplier compilerNanos;
  private final LongConsumer sleep;
  private final Runnable onWarm;
  private int quietCheckCount;
  private long checkNanos;
  private long checkedBusyNanos;
  private long checkedCompilerNanos;
  private boolean isPausing;

  /** The suppliers return cumulative times. {@code sleep} blocks the loop for that many ns. */
  CompilerShare(
      EventLoop loop,
      LongSupplier busyNanos,
      LongSupplier compilerNanos,
      LongConsumer sleep,
      Runnable onWarm) {
    this.loop = loop;
    this.busyNanos = busyNanos;
    this.compilerNanos = compilerNanos;
    this.sleep = sleep;
    this.onWarm = onWarm;
  }

  /** Call it on the loop. */
  void start() {
    checkNanos = loop.getNanoTime();
    loop.schedulePeriodically(CHECK_INTERVAL, this::checkShares);
  }

  private void checkShares() {
    long elapsedNanos = loop.getNanoTime() - checkNanos;
    long addedBusyNanos = busyNanos.getAsLong() - checkedBusyNanos;
    long addedCompilerNanos = compilerNanos.getAsLong() - checkedCompilerNanos;
    checkNanos += elapsedNanos;
    checkedBusyNanos += addedBusyNanos;
    checkedCompilerNanos += addedCompilerNanos;
    double busyShare = (double) addedBusyNanos / elapsedNanos;
    double compilerShare = (double) addedCompilerNanos / elapsedNanos;
    if (quietCheckCount < WARM_CHECK_COUNT) {
      boolean isQuiet = busyShare >= MIN_LOADED_SHARE && compilerShare <= MAX_WARM_COMPILING_SHARE;
      quietCheckCount = isQuiet ? quietCheckCount + 1 : 0;
      if (quietCheckCount == WARM_CHECK_COUNT) {
        onWarm.run();
      }
    } else {
      // Pauses can themselves saturate the loop, so every second interval is without them.
      isPausing =
          !isPausing && busyShare >= MIN_SATURATED_SHARE && compilerShare >= MIN_COMPILING_SHARE;
      pauseRepeatedly();
    }
  }

  private void pauseRepeatedly() {
    if (isPausing) {
      sleep.accept(PAUSE.toNanos());
      loop.schedule(TIME_BETWEEN_PAUSES, this::pauseRepeatedly);
    }
  }
}
