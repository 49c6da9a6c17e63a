package dev.ebb.cluster.system;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.ClusterClock;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An event loop on one thread, which also serves Netty channels through epoll. */
public final class NettyEventLoop implements GuardedLoop, AutoCloseable {
  /** The class of the listening channels that {@link #getNettyLoop} can serve. */
  public static final Class<? extends ServerSocketChannel> SERVER_CHANNEL_CLASS =
      EpollServerSocketChannel.class;

  /** The class of the connecting channels that {@link #getNettyLoop} can serve. */
  public static final Class<? extends SocketChannel> CHANNEL_CLASS = EpollSocketChannel.class;

  private static final long LARGE_STACK_BYTES = 256 << 20;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
  private static final ClusterClock CLUSTER_CLOCK =
      new ClusterClock(System::nanoTime, System::currentTimeMillis);

  private final MeteredIoLoop nettyLoop;
  private final Consumer<Throwable> fatalHandler;
  private final ExecutorService offloadPool;
  private final ExecutorService lowPriorityPool;
  private final ThreadFactory parallelThreadFactory;

  /** One thread per index, so that an action finds its data in the same core's cache again. */
  private final List<ExecutorService> parallelThreads = new ArrayList<>();

  private final RandomGenerator random = createRandom();

  /**
   * Starts a loop on a daemon thread.
   *
   * @param fatalHandler receives every exception that escapes an action
   */
  public NettyEventLoop(String name, Consumer<Throwable> fatalHandler) {
    this.fatalHandler = fatalHandler;
    nettyLoop = new MeteredIoLoop(name);
    offloadPool = Executors.newCachedThreadPool(createThreadFactory(name + "-io-"));
    parallelThreadFactory = createThreadFactory(name + "-core-");
    nettyLoop.addShutdownHook(() -> parallelThreads.forEach(ExecutorService::shutdown));
    ThreadFactory lowPriorityFactory = createThreadFactory(name + "-low-");
    lowPriorityPool =
        Executors.newCachedThreadPool(
            work ->
                lowPriorityFactory.newThread(
                    () -> {
                      ThreadPriority.lowerCurrentThread();
                      work.run();
                    }));
    // Netty starts the thread at the first action, and it would inherit a niced caller's priority.
    nettyLoop.execute(() -> {});
  }

  public IoEventLoop getNettyLoop() {
    return nettyLoop;
  }

  @Override
  public boolean isCurrent() {
    return nettyLoop.inEventLoop();
  }

  @Override
  public void runGuarded(Runnable action) {
    try {
      action.run();
    } catch (Throwable failure) {
      fatalHandler.accept(failure);
    }
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public ClusterClock getClusterClock() {
    return CLUSTER_CLOCK;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable action) {
    executeUnlessClosed(nettyLoop, () -> runGuarded(action));
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable action) {
    var timer = new Timer(action);
    if (delay.isPositive()) {
      timer.start(() -> nettyLoop.schedule(timer, delay.toNanos(), TimeUnit.NANOSECONDS));
    } else if (nettyLoop.inEventLoop()) {
      nettyLoop.executeAfterPoll(timer);
    } else {
      execute(() -> nettyLoop.executeAfterPoll(timer));
    }
    return timer;
  }

  @Override
  public Cancellable schedulePeriodically(Duration period, Runnable action) {
    var timer = new Timer(action);
    long nanos = period.toNanos();
    timer.start(() -> nettyLoop.scheduleWithFixedDelay(timer, nanos, nanos, TimeUnit.NANOSECONDS));
    return timer;
  }

  @Override
  public <T> CompletableFuture<T> offload(Callable<T> work) {
    return offloadTo(offloadPool, work);
  }

  @Override
  public <T> CompletableFuture<T> offloadAtLowPriority(Callable<T> work) {
    return offloadTo(lowPriorityPool, work);
  }

  @Override
  public void runInParallel(List<? extends Runnable> actions) {
    var others = new CompletableFuture<?>[actions.size() - 1];
    for (int index = 0; index < others.length; index++) {
      if (index == parallelThreads.size()) {
        parallelThreads.add(Executors.newSingleThreadExecutor(parallelThreadFactory));
      }
      others[index] =
          CompletableFuture.runAsync(actions.get(index + 1), parallelThreads.get(index));
    }
    actions.getFirst().run();
    CompletableFuture.allOf(others).join();
  }

  @Override
  public double getHeapUsage() {
    Runtime runtime = Runtime.getRuntime();
    return (double) (runtime.totalMemory() - runtime.freeMemory()) / runtime.maxMemory();
  }

  @Override
  public void runOnLargeStack(Runnable action) {
    try {
      CompletableFuture.runAsync(
              action, Thread.ofPlatform().daemon().stackSize(LARGE_STACK_BYTES)::start)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public Runnable getInterrupter() {
    Thread thread = Thread.currentThread();
    return () -> {
      thread.interrupt();
      execute(Thread::interrupted); // A pool clears the status of its own threads.
    };
  }

  @Override
  public void clearInterrupt() {
    var _ = Thread.interrupted();
  }

  @Override
  public Supplier<StackTraceElement[]> getStackSampler() {
    return Thread.currentThread()::getStackTrace;
  }

  @Override
  public LongSupplier getCpuTimeSampler() {
    long threadId = Thread.currentThread().threadId();
    return () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId);
  }

  @Override
  public void awaitLatch(CountDownLatch latch, Duration timeout) {
    try {
      latch.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public long getBusyNanos() {
    return nettyLoop.getBusyNanos();
  }

  /** Closes the loop's channels and stops its thread. Later actions are discarded. */
  @Override
  public void close() {
    // Offloaded work is never interrupted, because an interrupt closes the FileChannel in use.
    offloadPool.shutdown();
    lowPriorityPool.shutdown();
    var termination =
        nettyLoop.shutdownGracefully(0, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    if (!nettyLoop.inEventLoop()) {
      termination.awaitUninterruptibly(CLOSE_TIMEOUT.toMillis());
    }
  }

  /** Seeded by the operating system, since a loop draws tokens that no other run may repeat. */
  static RandomGenerator createRandom() {
    return new SplittableRandom(new SecureRandom().nextLong());
  }

  /** Starts another loop with the same fatal handler. */
  NettyEventLoop createSibling(String name) {
    return new NettyEventLoop(name, fatalHandler);
  }

  /** Runs {@code work}, and has {@code loop} complete {@code future} with its outcome. */
  static <T> void runWork(Callable<T> work, CompletableFuture<T> future, Executor loop) {
    try {
      T result = work.call();
      loop.execute(() -> future.complete(result));
    } catch (Exception failure) {
      loop.execute(() -> future.completeExceptionally(failure));
    }
  }

  private <T> CompletableFuture<T> offloadTo(Executor pool, Callable<T> work) {
    var future = new CompletableFuture<T>();
    executeUnlessClosed(pool, () -> runGuarded(() -> runWork(work, future, this)));
    return future;
  }

  private void executeUnlessClosed(Executor executor, Runnable action) {
    try {
      executor.execute(action);
    } catch (RejectedExecutionException rejection) {
      rethrowUnlessClosed(rejection);
    }
  }

  private void rethrowUnlessClosed(RejectedExecutionException rejection) {
    if (!offloadPool.isShutdown()) {
      throw rejection;
    }
  }

  private static ThreadFactory createThreadFactory(String namePrefix) {
    ThreadFactory factory = Thread.ofPlatform().name(namePrefix, 1).daemon().factory();
    return work -> {
      Thread thread = factory.newThread(work);
      // A read of state can start it, and it would then inherit the pipeline's class loader.
      thread.setContextClassLoader(NettyEventLoop.class.getClassLoader());
      return thread;
    };
  }

  private final class Timer implements Runnable, Cancellable {
    private final Runnable action;
    private volatile @Nullable Future<?> registration;
    private volatile boolean isCancelled;

    Timer(Runnable action) {
      this.action = action;
    }

    void start(Supplier<Future<?>> registrar) {
      try {
        registration = registrar.get();
      } catch (RejectedExecutionException rejection) {
        rethrowUnlessClosed(rejection);
      }
    }

    @Override
    public void run() {
      if (!isCancelled) {
        runGuarded(action);
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
      Future<?> current = registration;
      if (current != null) {
        current.cancel(false);
      }
    }
  }
}
