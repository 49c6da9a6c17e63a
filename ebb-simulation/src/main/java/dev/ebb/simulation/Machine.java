package dev.ebb.simulation;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.ClusterClock;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One host with one process, whose disks outlive a crash. */
public final class Machine {
  private static final long START_WALL_TIME_MS = 1_800_000_000_000L;

  private final String host;
  private final Scheduler scheduler;
  private final Fabric fabric;
  private final Map<String, SimulatedDisk> disks = new LinkedHashMap<>();
  private final List<SimulatedLoop> loops = new ArrayList<>();
  private SimulatedNetwork network;
  private Consumer<RuntimeException> failureHandler =
      failure -> {
        throw failure;
      };
  private @Nullable Runnable onCrashDuringSync;
  private long clockOffsetMs;
  private ClusterClock clusterClock;
  private long maxIoDelayNanos;
  private int preemptionPeriod;
  private boolean isPaused;

  Machine(String host, Scheduler scheduler, Fabric fabric) {
    this.host = host;
    this.scheduler = scheduler;
    this.fabric = fabric;
    network = fabric.attach(host);
    clusterClock = createClusterClock();
    createLoop();
  }

  public String getHost() {
    return host;
  }

  /** Returns the first loop of the current process. */
  public EventLoop getLoop() {
    return loops.getFirst();
  }

  /** Adds a loop to the current process. */
  public EventLoop createLoop() {
    var loop = new SimulatedLoop(scheduler, this);
    loop.setPaused(isPaused);
    loops.add(loop);
    return loop;
  }

  public Network getNetwork() {
    return network;
  }

  /** Returns the directory {@code name}, which is empty at first. */
  public SimulatedDisk getDisk(String name) {
    return disks.computeIfAbsent(name, _ -> new SimulatedDisk(this::crashIfArmed));
  }

  /** Passes the exceptions that escape an action to {@code handler}, and not to the test. */
  public void setFailureHandler(Consumer<RuntimeException> handler) {
    failureHandler = handler;
  }

  /**
   * Runs {@code handler} in place of the present one for each failure whose message has {@code
   * text}.
   */
  public void handleFailuresContaining(String text, Runnable handler) {
    Consumer<RuntimeException> previous = failureHandler;
    failureHandler =
        failure -> {
          if (String.valueOf(failure.getMessage()).contains(text)) {
            handler.run();
          } else {
            previous.accept(failure);
          }
        };
  }

  /** Stops the loops, resets the connections, and starts a new process. Unsynced writes remain. */
  public void kill() {
    loops.forEach(SimulatedLoop::stop);
    loops.clear();
    network.crash();
    network = fabric.attach(host);
    onCrashDuringSync = null;
    isPaused = false;
    clusterClock = createClusterClock();
    createLoop();
  }

  /** Like {@link #kill}, and drops all unsynced writes. */
  public void crash() {
    kill();
    disks.values().forEach(SimulatedDisk::dropUnsyncedWrites);
  }

  /** Like {@link #kill}, and keeps a random subset of the unsynced sectors. */
  public void crashWithTornWrites() {
    kill();
    disks.values().forEach(disk -> disk.tearUnsyncedWrites(scheduler.getRandom()));
  }

  /**
   * Runs {@code crash} in place of this process's next sync of a file, so that it falls between a
   * write and its sync. It must end the process. Null cancels an earlier call.
   */
  public void crashDuringNextSync(@Nullable Runnable crash) {
    onCrashDuringSync = crash;
  }

  /** Makes this process's new connections fail at once and without a refusal, as without DNS. */
  public Cancellable failLookups() {
    return network.failLookups();
  }

  /** Breaks a random subset of the connections to other machines. */
  public void resetConnections() {
    network.interruptConnections();
  }

  /** Moves the system clock by {@code offset}. The monotonic clock is unaffected. */
  public void shiftClock(Duration offset) {
    clockOffsetMs += offset.toMillis();
  }

  /** Delays each call to a disk or the object store by up to {@code maxDelay}, until cancelled. */
  public Cancellable delayIo(Duration maxDelay) {
    maxIoDelayNanos += maxDelay.toNanos();
    return () -> maxIoDelayNanos -= maxDelay.toNanos();
  }

  /** Suspends the process. Its connections stay open, and its clock keeps running. */
  public void pause() {
    setPaused(true);
  }

  /**
   * Runs all other loops for {@code duration}, within an action of the first. Never returns if the
   * process ends meanwhile.
   */
  public void blockLoop(Duration duration) {
    loops.getFirst().block(duration);
  }

  public boolean isPaused() {
    return isPaused;
  }

  public void resume() {
    setPaused(false);
  }

  /** Deletes every file of every disk. */
  public void wipeDisks() {
    disks.values().forEach(SimulatedDisk::wipe);
  }

  /**
   * Makes about one in {@code readCount} clock reads take milliseconds, which ends a time slice.
   */
  public void setPreemptionPeriod(int readCount) {
    preemptionPeriod = readCount;
  }

  boolean drawPreemption() {
    return preemptionPeriod > 0 && scheduler.getRandom().nextInt(preemptionPeriod) == 0;
  }

  ClusterClock getClusterClock() {
    return clusterClock;
  }

  private ClusterClock createClusterClock() {
    return new ClusterClock(
        scheduler::getNowNanos,
        () ->
            START_WALL_TIME_MS
                + clockOffsetMs
                + TimeUnit.NANOSECONDS.toMillis(scheduler.getNowNanos()));
  }

  long getMaxIoDelayNanos() {
    return maxIoDelayNanos;
  }

  void handleFailure(RuntimeException failure) {
    failureHandler.accept(failure);
  }

  private void crashIfArmed() {
    if (onCrashDuringSync != null) {
      onCrashDuringSync.run();
      throw new PowerLossError();
    }
  }

  private void setPaused(boolean newValue) {
    isPaused = newValue;
    loops.forEach(loop -> loop.setPaused(newValue));
  }

  @Override
  public String toString() {
    return host;
  }
}
