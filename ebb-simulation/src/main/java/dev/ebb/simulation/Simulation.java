package dev.ebb.simulation;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Machines, a network and an object store that run on the calling thread in virtual time. The same
 * seed gives the same run. An exception from an action propagates to the caller of the run method.
 */
public final class Simulation {
  private static final Duration AWAIT_TIMEOUT = Duration.ofMinutes(10);

  private final long seed;
  private final Scheduler scheduler;
  private final Fabric fabric;
  private final SimulatedObjectStore objectStore = new SimulatedObjectStore();

  public Simulation(long seed) {
    this.seed = seed;
    scheduler = new Scheduler(seed);
    fabric = new Fabric(scheduler);
  }

  /** Adds a running machine whose address has the host name {@code host}. */
  public Machine addMachine(String host) {
    if (fabric.findNetwork(host) != null) {
      throw new IllegalArgumentException("host '" + host + "' already exists");
    }
    return new Machine(host, scheduler, fabric);
  }

  public SimulatedObjectStore getObjectStore() {
    return objectStore;
  }

  /** Returns the seeded generator, for a test's own choices. */
  public RandomGenerator getRandom() {
    return scheduler.getRandom();
  }

  /** Returns the virtual time since the start. */
  public Duration getElapsedTime() {
    return Duration.ofNanos(scheduler.getNowNanos());
  }

  /** Holds all traffic between two machines until {@link #heal}. New connections time out. */
  public void partition(Machine first, Machine second) {
    fabric.partition(first.getHost(), second.getHost());
  }

  /** Ends all partitions. */
  public void heal() {
    fabric.heal();
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /**
   * Runs until {@code condition} holds, and throws {@link AssertionError} after {@code timeout}.
   */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError(
          "condition is still false after " + timeout + " of virtual time, with seed " + seed);
    }
  }

  /** Runs until {@code future} completes, and returns the result of its {@code join}. */
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    runUntil(future::isDone, AWAIT_TIMEOUT);
    return future.join();
  }

  private boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = scheduler.getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (!scheduler.runNext(deadlineNanos)) {
        return condition.getAsBoolean();
      }
    }
    return true;
  }
}
