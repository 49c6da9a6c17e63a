package dev.ebb.worker.standby;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.state.ChangeFeed;
import dev.ebb.worker.commit.ScanPacer;
import dev.ebb.worker.ownership.Promotion;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.warmup.WarmUpController;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The standbys that a worker holds for other workers' tasks. */
final class HeldStandbys implements Receiver<StandbyMessage>, Standby.Holder {
  private static final Logger LOG = LoggerFactory.getLogger(HeldStandbys.class);

  /** By then, an owner that has disconnected is replaced, or has started another standby. */
  private static final Duration ORPHAN_TIMEOUT = Duration.ofSeconds(30);

  /** A worker's first task of a chain needs its core for new connections and cold code. */
  private static final Duration FIRST_TASK_DURATION = Duration.ofSeconds(1);

  private record StreamKey(Connection<StandbyMessage> connection, long stream) {}

  private final FeedServices services;
  private final WorkerServices worker;
  private final StandbyFeeds feeds;
  private final TaskTable table;
  private final WarmUpController warmUp;
  private final ChainWarmUps chainWarmUps;
  private final Map<TaskId, Standby> standbys = new LinkedHashMap<>();
  private final Map<StreamKey, Standby> standbysByStream = new HashMap<>();
  private final ScanPacer scans = new ScanPacer();
  private List<Route> reportedSources = List.of();

  HeldStandbys(
      FeedServices services,
      StandbyFeeds feeds,
      TaskTable table,
      WarmUpController warmUp,
      ChainWarmUps chainWarmUps) {
    this.chainWarmUps = chainWarmUps;
    this.services = services;
    this.feeds = feeds;
    this.table = table;
    this.warmUp = warmUp;
    worker = services.worker();
  }

  @Nullable Promotion promoteStandby(Ownership record) {
    Standby standby = standbys.get(record.task());
    return standby == null ? null : standby.promote(record);
  }

  /** Drops the standbys whose tasks have another owner, and reports the others. */
  void tick() {
    if (!scans.tryStartScan(standbys.size())) {
      return;
    }
    for (Standby standby : List.copyOf(standbys.values())) {
      if (isObsolete(standby.getSource())) {
        standby.closeUnlessClaiming("the task has another owner");
      }
    }
    List<Route> sources =
        standbys.values().stream().filter(Standby::isReady).map(Standby::getSource).toList();
    if (!sources.equals(reportedSources)) {
      reportedSources = sources;
      worker.control().reportStandbys(new ControlMessage.ReadyStandbys(sources));
    }
  }

  void close() {
    List.copyOf(standbys.values()).forEach(standby -> standby.close("its worker has stopped"));
  }

  @Override
  public void onMessage(Connection<StandbyMessage> connection, StandbyMessage message) {
    Standby standby = standbysByStream.get(new StreamKey(connection, message.stream()));
    if (standby == null) {
      if (message instanceof StandbyMessage.Open open) {
        openStandby(connection, open);
      } else if (message instanceof StandbyMessage.ExternalValue external) {
        worker.pipeline().externalValues().addKnownValue(external.value());
      }
      return;
    }
    try {
      standby.onMessage(message);
    } catch (DecodingException e) {
      LOG.warn("Dropping the standby of {}: {}", standby.getSource().task(), e.getMessage());
      standby.close("its worker has received a malformed message");
    }
  }

  @Override
  public void onClose(Connection<StandbyMessage> connection) {
    for (Standby standby : standbys.values()) {
      if (standby.getConnection().equals(connection)) {
        standby.onDisconnected();
        worker
            .loop()
            .schedule(ORPHAN_TIMEOUT, () -> standby.closeUnlessClaiming("its owner is silent"));
      }
    }
  }

  @Override
  public boolean isSaturated() {
    return services.isSaturated().getAsBoolean();
  }

  @Override
  public ChainWarmUps getWarmUps() {
    return chainWarmUps;
  }

  @Override
  public void whenWarm(Runnable action) {
    warmUp.whenWarm(action);
  }

  @Override
  public void claimTask(Command.TransferTask command, Runnable onRejected) {
    if (!table.isAbsent(command.task())) {
      onRejected.run();
      return;
    }
    if (!table.hasTaskOfChain(command.task().chain())) {
      worker.background().getTransfers().suspendTransfers(FIRST_TASK_DURATION);
    }
    table.getArrivals().addTask(command.task());
    table.claimNextEpoch(
        command.task(),
        command,
        outcome -> {
          if (!outcome.isAccepted()) {
            table.getArrivals().removeTask(command.task());
            onRejected.run();
          }
        });
  }

  @Override
  public void onTaskServing(TaskId task) {
    table.getArrivals().removeTask(task);
  }

  @Override
  public void resumeFeed(Route previous, ChangeFeed changes) {
    feeds.resumeFeed(previous.task(), previous.owner(), changes);
  }

  @Override
  public void onClosed(Standby standby) {
    standbys.remove(standby.getSource().task(), standby);
    standbysByStream.remove(new StreamKey(standby.getConnection(), standby.getStream()));
  }

  private void openStandby(Connection<StandbyMessage> connection, StandbyMessage.Open open) {
    TaskId task = open.source().task();
    Standby previous = standbys.get(task);
    if (!open.target().equals(worker.getIncarnation())
        || !worker.pipeline().versions().getLayout().hasTask(task)
        || (previous != null && previous.getSource().epoch() > open.source().epoch())
        || !(open.isResumed()
            ? services.demotions().hasStore(open.source())
            : table.isAbsent(task))) {
      connection.send(new StandbyMessage.Close(open.stream(), "its worker has refused it"));
      return;
    }
    if (previous != null) {
      previous.close("another stream has replaced it");
    }
    var standby = new Standby(worker, this, connection, open);
    standbys.put(task, standby);
    standbysByStream.put(new StreamKey(connection, open.stream()), standby);
    standby.start(open.isResumed() ? services.demotions().takeStore(open.source()) : null);
  }

  /**
   * A standby whose task is routed here remains until the recovery has had the chance to use it.
   */
  private boolean isObsolete(Route source) {
    Route route = worker.control().getRoute(source.task());
    if (route == null || route.epoch() <= source.epoch() || route.owner().equals(source.owner())) {
      return false;
    }
    return !route.owner().equals(worker.getIncarnation()) || table.getTask(source.task()) != null;
  }
}
