package dev.ebb.faults.pipeline;

import dev.ebb.api.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/** Makes some of the events that become dead letters block or exhaust their worker first. */
public final class RecordFailures {
  public static final String PARAMETER = "failing-records";
  public static final Duration RECORD_TIMEOUT = Duration.ofSeconds(10);

  /** Printed before a call that ends its process, so that only such exits are accepted. */
  static final String FATAL_CALL_MARKER = "A fatal call starts for event ";

  private static final Pattern FATAL_CALL_EXIT =
      Pattern.compile(
          FATAL_CALL_MARKER + ".*(exceeded the record timeout|OutOfMemoryError)", Pattern.DOTALL);

  private RecordFailures() {}

  /** Returns whether a process's {@code output} has a fatal call, and then its documented error. */
  public static boolean explainsExit(String output) {
    return FATAL_CALL_EXIT.matcher(output).find();
  }

  static void disturbCall(Trace trace, Context<Trace> context) {
    if (!trace.event().causesException()) {
      return;
    }
    int failureKind = new SplittableRandom(trace.event().hashCode()).nextInt(200);
    if (failureKind == 1 || failureKind == 3) {
      System.err.println(FATAL_CALL_MARKER + trace.event());
    }
    switch (failureKind) {
      case 0 -> blockThread(RECORD_TIMEOUT.dividedBy(2));
      case 1 -> blockThread(Duration.ofDays(1));
      case 2 -> {
        while (true) {
          context.emit(trace);
        }
      }
      case 3 -> {
        var arrays = new ArrayList<byte[]>();
        while (arrays.size() < Integer.MAX_VALUE) {
          arrays.add(new byte[16 << 20]);
        }
      }
      case 4, 5, 6, 7, 8, 9, 10, 11 -> {
        var _ = "ab".repeat(500_000).matches("(a|b)*");
      }
      default -> {}
    }
  }

  private static void blockThread(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }
}
