package dev.ebb.cluster.system;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.ClusterClock;
import dev.ebb.cluster.io.Protocol;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An event loop without a thread of its own. Its actions run one at a time and in order, on
 * whichever thread holds its lock.
 *
 * <p>Each accepted connection of one protocol has a thread. That thread reads a request, runs the
 * receiver, releases the lock for the work of {@link #offloadToConnection}, and sends the response,
 * so the request wakes no other thread. Everything else runs on the thread of a host loop. See
 * journal/decisions/fixed-cost.md.
 */
public final class Strand implements GuardedLoop {
  private final NettyEventLoop host;
  private final Protocol<?> blockingProtocol;
  private final RandomGenerator random = NettyEventLoop.createRandom();
  private final ReentrantLock lock = new ReentrantLock();
  private final Queue<Runnable> actions = new ConcurrentLinkedQueue<>();

  // Guarded by the lock.
  private boolean canThreadBlock;
  private @Nullable Runnable blockingWork;

  /** Creates a strand, on which each accepted connection of {@code blockingProtocol} can block. */
  public Strand(NettyEventLoop host, Protocol<?> blockingProtocol) {
    this.host = host;
    this.blockingProtocol = blockingProtocol;
  }

  @Override
  public void runGuarded(Runnable action) {
    host.runGuarded(action);
  }

  @Override
  public boolean isCurrent() {
    return lock.isHeldByCurrentThread();
  }

  @Override
  public long getNanoTime() {
    return host.getNanoTime();
  }

  @Override
  public ClusterClock getClusterClock() {
    return host.getClusterClock();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable action) {
    executeOn(host, action);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable action) {
    return startTimer(hostAction -> host.schedule(delay, hostAction), action);
  }

  @Override
  public Cancellable schedulePeriodically(Duration period, Runnable action) {
    return startTimer(hostAction -> host.schedulePeriodically(period, hostAction), action);
  }

  @Override
  public <T> CompletableFuture<T> offload(Callable<T> work) {
    return completeOnStrand(host.offload(work));
  }

  @Override
  public <T> CompletableFuture<T> offloadToConnection(Callable<T> work) {
    if (!isCurrent() || !canThreadBlock || blockingWork != null) {
      return offload(work);
    }
    var future = new CompletableFuture<T>();
    blockingWork = () -> NettyEventLoop.runWork(work, future, actions::add);
    return future;
  }

  @Override
  public <T> CompletableFuture<T> offloadAtLowPriority(Callable<T> work) {
    return completeOnStrand(host.offloadAtLowPriority(work));
  }

  @Override
  public void awaitLatch(CountDownLatch latch, Duration timeout) {
    host.awaitLatch(latch, timeout);
  }

  @Override
  public long getBusyNanos() {
    return host.getBusyNanos();
  }

  NettyEventLoop getHost() {
    return host;
  }

  /** Returns the host, or a new loop that the caller must close, for an accepted connection. */
  NettyEventLoop acquireTransportLoop(Protocol<?> protocol) {
    return protocol.equals(blockingProtocol) ? host.createSibling(protocol.name()) : host;
  }

  /** Queues {@code action}, and has {@code loop}'s thread run it unless another comes first. */
  void executeOn(NettyEventLoop loop, Runnable action) {
    actions.add(action);
    if (!isCurrent()) {
      loop.execute(() -> runActions(/* canBlock= */ !loop.equals(host)));
    }
  }

  private Cancellable startTimer(Function<Runnable, Cancellable> hostScheduler, Runnable action) {
    var isCancelled = new AtomicBoolean();
    Runnable guardedAction =
        () -> {
          if (!isCancelled.get()) {
            action.run();
          }
        };
    Cancellable timer = hostScheduler.apply(() -> execute(guardedAction));
    return () -> {
      isCancelled.set(true);
      timer.cancel();
    };
  }

  private void runActions(boolean canBlock) {
    for (Runnable work = drainQueue(canBlock); work != null; work = drainQueue(canBlock)) {
      work.run();
    }
  }

  /** Returns the blocking work that the actions have left to this thread. */
  private @Nullable Runnable drainQueue(boolean canBlock) {
    lock.lock();
    try {
      canThreadBlock = canBlock;
      blockingWork = null;
      for (Runnable action = actions.poll(); action != null; action = actions.poll()) {
        runGuarded(action);
      }
      return blockingWork;
    } finally {
      lock.unlock();
    }
  }

  private <T> CompletableFuture<T> completeOnStrand(CompletableFuture<T> hostFuture) {
    var future = new CompletableFuture<T>();
    whenComplete(hostFuture, future::complete, future::completeExceptionally);
    return future;
  }
}
