package dev.ebb.worker.standby;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.warmup.WarmUpController;
import java.util.function.UnaryOperator;

/** A worker's part in standbys: it feeds those of its own tasks, and holds those of others. */
public final class Standbys implements AutoCloseable {
  /** One report may show only a burst. */
  private static final int MIN_SATURATED_REPORTS = 2;

  private final StandbyFeeds feeds;
  private final HeldStandbys held;
  private final Cancellable listener;
  private int saturatedReportCount;

  /**
   * Starts to listen, and offers the standbys to the recoveries of {@code table}.
   *
   * @param onCorrupted must stop the worker at once
   */
  public Standbys(
      WorkerServices worker,
      TaskTable table,
      WarmUpController warmUp,
      UnaryOperator<Bytes> compressor,
      Runnable onCorrupted) {
    EventLoop loop = worker.loop();
    var services =
        new FeedServices(
            worker,
            new DeltaBudget(worker.pipeline().versions().getCoreCount(), loop.getNanoTime()),
            new Demotions(worker),
            compressor,
            this::isSaturated);
    feeds = new StandbyFeeds(services, table);
    held =
        new HeldStandbys(
            services, feeds, table, warmUp, new ChainWarmUps(worker, table, warmUp, onCorrupted));
    table.setStandbys(held::promoteStandby);
    listener = worker.network().listen(StandbyMessage.PROTOCOL, loop, held);
  }

  public StandbyFeeds getFeeds() {
    return feeds;
  }

  public void assignStandbys(ControlMessage.AssignStandbys assignment) {
    feeds.assignStandbys(assignment.workersByTask());
  }

  public void observeLoad(WorkerReport report) {
    saturatedReportCount = report.showsSaturation() ? saturatedReportCount + 1 : 0;
  }

  public void tick() {
    feeds.tick();
    held.tick();
  }

  @Override
  public void close() {
    listener.cancel();
    feeds.close();
    held.close();
  }

  private boolean isSaturated() {
    return saturatedReportCount >= MIN_SATURATED_REPORTS;
  }
}
