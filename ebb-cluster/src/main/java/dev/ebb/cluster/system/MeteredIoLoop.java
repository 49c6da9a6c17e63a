package dev.ebb.cluster.system;

import io.netty.channel.IoHandlerContext;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Queue;

/** Netty's loop, extended to measure its busy time and to run actions after the next I/O poll. */
final class MeteredIoLoop extends SingleThreadIoEventLoop {
  private final IoHandlerContext context = new Context();
  private final Queue<Runnable> yieldedActions = new ArrayDeque<>();
  private long pollEndNanos = System.nanoTime();
  private long pollBusyNanos;
  private volatile long busyNanos;

  MeteredIoLoop(String threadName) {
    super(null, new DefaultThreadFactory(threadName, true), EpollIoHandler.newFactory());
  }

  /** Runs {@code action} after the next poll, which will not block. Only this loop may call it. */
  void executeAfterPoll(Runnable action) {
    yieldedActions.add(action);
  }

  /** Returns the time spent outside the poll's system call, up to the end of the latest poll. */
  long getBusyNanos() {
    return busyNanos;
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this loop writes busyNanos.
  protected int runIo() {
    int yieldedCount = yieldedActions.size();
    pollBusyNanos = System.nanoTime() - pollEndNanos;
    int eventCount = ioHandler().run(context);
    pollEndNanos = System.nanoTime();
    busyNanos += pollBusyNanos;
    for (int i = 0; i < yieldedCount && !isShuttingDown(); i++) {
      execute(yieldedActions.remove());
    }
    return eventCount;
  }

  private final class Context implements IoHandlerContext {
    @Override
    public boolean canBlock() {
      return yieldedActions.isEmpty() && !hasTasks() && !hasScheduledTasks();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return MeteredIoLoop.this.delayNanos(currentTimeNanos);
    }

    @Override
    public long deadlineNanos() {
      return MeteredIoLoop.this.deadlineNanos();
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    @Override
    public void reportActiveIoTime(long activeNanos) {
      pollBusyNanos += activeNanos;
    }
  }
}
