package dev.ebb.benchmarks.noise;

import dev.ebb.benchmarks.cluster.CpuSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Slows each CPU as a {@link SlowdownTrace} says, by a thread of the highest priority that uses a
 * share of every 10 ms. It models no cost per packet, no delay and no slower memory.
 */
public final class CpuNoise implements AutoCloseable {
  /** {@code gain} is the exponent of the slowdown: 1 repeats {@code trace}, and 0 is no noise. */
  public record Config(SlowdownTrace trace, double gain) {
    public static final Config NONE = new Config(SlowdownTrace.generateTrace(0, 0), 0);

    /** Returns the share of its CPU that a machine loses. */
    double computeLostShare(int machineIndex, long step) {
      double slowdown = Math.pow(trace.getSlowdown(machineIndex, step), gain);
      return Math.max(0, 1 - (1 - NETWORK_SHARE) / slowdown);
    }
  }

  /** What the virtual network takes of a VM's core. A trace does not include it. */
  private static final double NETWORK_SHARE = 0.12;

  private static final long PERIOD_NANOS = Duration.ofMillis(10).toNanos();

  private final Config config;
  private final List<Thread> threads = new ArrayList<>();

  public CpuNoise(Config config) {
    this.config = config;
  }

  /** Starts the noise, which needs the right to raise a priority. */
  public void start(CpuSet cpus) throws IOException, InterruptedException {
    if (config.gain() == 0) {
      return;
    }
    long startNanos = System.nanoTime();
    for (int cpu : cpus.cpus()) {
      int index = threads.size();
      var threadId = new CompletableFuture<String>();
      // Real machines do not all lose their CPU at the same moment.
      long offsetNanos = index * PERIOD_NANOS / cpus.cpus().size();
      threads.add(
          Thread.ofPlatform()
              .daemon()
              .name("noise-" + cpu)
              .start(
                  () -> {
                    threadId.completeAsync(CpuNoise::readThreadId, Runnable::run);
                    occupyCpu(index, startNanos + offsetNanos);
                  }));
      runCommand("taskset", "--cpu-list", "--pid", Integer.toString(cpu), threadId.join());
      runCommand("renice", "--priority", "-20", "--pid", threadId.join());
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void occupyCpu(int machineIndex, long startNanos) {
    while (!Thread.currentThread().isInterrupted()) {
      long period = (System.nanoTime() - startNanos) / PERIOD_NANOS;
      long periodStartNanos = startNanos + period * PERIOD_NANOS;
      long step = period * PERIOD_NANOS / SlowdownTrace.STEP.toNanos();
      long busyNanos = (long) (PERIOD_NANOS * config.computeLostShare(machineIndex, step));
      while (System.nanoTime() - periodStartNanos < busyNanos) {
        Thread.onSpinWait();
      }
      LockSupport.parkNanos(periodStartNanos + PERIOD_NANOS - System.nanoTime());
    }
  }

  private static String readThreadId() {
    try {
      return Path.of("/proc/thread-self").toRealPath().getFileName().toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void runCommand(String... command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (process.waitFor() != 0) {
      throw new IOException(
          "--noise-gain needs root or CAP_SYS_NICE: '%s' has failed"
              .formatted(String.join(" ", command)));
    }
  }
}
