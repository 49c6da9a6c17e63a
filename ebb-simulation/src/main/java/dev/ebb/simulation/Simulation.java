package dev.ebb.simulation;

import dev.ebb.cluster.io.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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
  private final SimulatedObjectStore objectStore;
  private final List<Cancellable> partitions = new ArrayList<>();

  public Simulation(long seed) {
    this.seed = seed;
    scheduler = new Scheduler(seed);
    objectStore = new SimulatedObjectStore(scheduler);
    fabric = new Fabric(scheduler);
  }

  /** Adds a running machine whose address has the host name {@code host}. */
  public Machine addMachine(String host) {
    if (fabric.findNetwork(host) != null) {
      throw new IllegalArgumentException("host '" + host + "' already exists");
    }
    return new Machine(host, scheduler, fabric);
  }

  /**
   * Sets the virtual time that reading a clock takes. All machines share one clock, so hundreds of
   * them saturate it at the default of 1 µs.
   */
  public void setClockReadTime(Duration time) {
    scheduler.setClockReadNanos(time.toNanos());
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

  /** Returns the host whose action is running, or ran last. */
  public String getRunningHost() {
    return scheduler.getRunningHost();
  }

  /** Returns a hash of the time of every event so far, and of the content of every message. */
  public long getTraceHash() {
    return scheduler.getTraceHash();
  }

  /** Shows each message to {@code observer} during the send, so it must defer any fault. */
  public Cancellable observeMessages(Consumer<Transmission> observer) {
    return fabric.addObserver(observer);
  }

  /** Holds all traffic between two machines until {@link #heal}. New connections time out. */
  public void partition(Machine first, Machine second) {
    partitions.add(blockLink(first, second));
    partitions.add(blockLink(second, first));
  }

  /** Ends the partitions from {@link #partition}. */
  public void heal() {
    partitions.forEach(Cancellable::cancel);
    partitions.clear();
  }

  /** Holds the traffic in one direction. Cancel the result once to end that. */
  public Cancellable blockLink(Machine source, Machine target) {
    Link link = fabric.getLink(source.getHost(), target.getHost());
    link.block();
    return link::unblock;
  }

  /** Models an MTU black hole in one direction. Cancel the result once to end it. */
  public Cancellable blockLargePackets(Machine source, Machine target) {
    return fabric.getLink(source.getHost(), target.getHost()).blockLargePackets();
  }

  public boolean isLinkBlocked(Machine source, Machine target) {
    return fabric.getLink(source.getHost(), target.getHost()).isBlocked();
  }

  /** Delays each message in one direction by up to {@code maxDelay}, until cancelled. */
  public Cancellable delayLink(Machine source, Machine target, Duration maxDelay) {
    Link link = fabric.getLink(source.getHost(), target.getHost());
    link.addMaxDelay(maxDelay.toNanos());
    return () -> link.addMaxDelay(-maxDelay.toNanos());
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

  /** Like {@link #runUntil}, and returns whether {@code condition} holds. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = scheduler.getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (!scheduler.runNext(deadlineNanos)) {
        return condition.getAsBoolean();
      }
    }
    return true;
  }
}
