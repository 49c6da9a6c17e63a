package dev.ebb.worker.watermark;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.watermark.WatermarkSummary;
import dev.ebb.worker.output.PublishedWatermarks;
import dev.ebb.worker.task.Task;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the watermarks of all of a worker's tasks as one report to the aggregator, and gives its
 * summaries to the tasks. A worker whose tasks have no watermarks sends nothing.
 * journal/decisions/watermark-exchange.md has the alternatives.
 */
public final class WatermarkExchange implements AutoCloseable {
  private static final long MIN_INTERVAL_MS = 100;
  private static final long MAX_INTERVAL_MS = 1600;

  /** An exchange costs up to a block per task, and the aggregator two messages per worker. */
  private static final int MAX_COUNT_AT_MIN_INTERVAL = 128;

  private final EventLoop loop;
  private final Network network;
  private final ControlPlane control;
  private final PipelineVersions versions;
  private final Supplier<List<Task>> allTasks;
  private final Cancellable listener;
  private @Nullable AggregatorClient client;
  private List<Task> tasks = List.of();
  private WatermarkMessage.Summary summary = WatermarkMessage.Summary.EMPTY;
  private long intervalMs = MIN_INTERVAL_MS;
  private long exchangeTimeMs;

  /** Starts to listen, since any worker may become the aggregator. */
  public WatermarkExchange(
      EventLoop loop,
      Network network,
      ControlPlane control,
      PipelineVersions versions,
      Supplier<List<Task>> allTasks) {
    this.loop = loop;
    this.network = network;
    this.control = control;
    this.versions = versions;
    this.allTasks = allTasks;
    var aggregator = new WatermarkAggregator(loop, peer -> control.findLiveMember(peer) != null);
    listener = network.listen(WatermarkMessage.PROTOCOL, loop, aggregator);
  }

  /** Reports at the first tick of each interval, so that all workers report together. */
  public void tick() {
    long nowMs = loop.getWallTimeMs();
    if (nowMs / intervalMs == exchangeTimeMs / intervalMs) {
      return;
    }
    exchangeTimeMs = nowMs;
    List<Task> earlierTasks = tasks;
    List<Task> ownTasks = allTasks.get();
    tasks =
        ownTasks.stream()
            .filter(task -> task.isRunning() && task.getExecutor().hasWatermarks())
            .toList();
    if (tasks.isEmpty()) {
      intervalMs = computeIntervalMs(ownTasks.size());
      disconnect();
      return;
    }
    int nodeCount = (int) control.getMembers().stream().filter(Member::isRunning).count();
    intervalMs = computeIntervalMs(Math.max(tasks.size(), nodeCount));
    Member aggregator = findAggregator();
    if (aggregator != null) {
      sendReport(aggregator);
    }
    if (!tasks.equals(earlierTasks)) {
      distributeSummary(summary);
    }
  }

  /** Passes on the links that the previous version of the pipeline could not read. */
  public void onVersionChanged() {
    distributeSummary(summary);
  }

  @Override
  public void close() {
    listener.cancel();
    disconnect();
  }

  /** Doubling keeps the exchanges of workers with different task counts aligned. */
  private static long computeIntervalMs(int count) {
    int factor = Integer.highestOneBit(2 * Math.ceilDiv(count, MAX_COUNT_AT_MIN_INTERVAL) - 1);
    return Math.clamp(factor * MIN_INTERVAL_MS, MIN_INTERVAL_MS, MAX_INTERVAL_MS);
  }

  /** Returns the first live owner of a task. A worker without tasks may still be starting. */
  private @Nullable Member findAggregator() {
    Layout current = versions.getLayout();
    for (int chain = 0; chain < current.chains().size(); chain++) {
      for (int shard = 0; shard < current.getShardCount(chain); shard++) {
        Route route = control.getRoute(new TaskId(chain, shard));
        Member owner = route == null ? null : control.findLiveMember(route.owner());
        if (owner != null) {
          return owner;
        }
      }
    }
    return null;
  }

  private void sendReport(Member aggregator) {
    if (client != null && !client.getAggregator().equals(aggregator.getIncarnation())) {
      disconnect();
    } else if (client != null && client.hasFailed()) {
      control.suspectPeer(client.getAggregator());
      disconnect();
    }
    if (client == null) {
      client = new AggregatorClient(loop, network, aggregator, this::distributeSummary);
    }
    var report =
        PublishedWatermarks.mergeAll(
            tasks.stream().map(task -> task.getOutputs().publishWatermarks()).toList());
    client.sendReport(
        new WatermarkMessage.Report(
            control.getSelf().getIncarnation(), tasks.stream().map(Task::getId).toList(), report));
  }

  private void distributeSummary(WatermarkMessage.Summary received) {
    summary = received;
    Layout layout = versions.getLayout();
    Topology topology = versions.findTopology(layout.version(), /* coreIndex= */ 0);
    Set<TaskId> laggingTargets = Set.copyOf(received.laggingTargets());
    var latestByChain = new HashMap<Integer, WatermarkSummary>();
    for (Task task : tasks) {
      TaskId id = task.getId();
      WatermarkSummary valid =
          laggingTargets.contains(id)
              ? received.delivered().selectLinksTo(id.chain(), layout, topology)
              : latestByChain.computeIfAbsent(
                  id.chain(), chain -> received.latest().selectLinksTo(chain, layout, topology));
      // The blocks of many tasks would delay the records of one wave, so they spread over the
      // ticks.
      long phaseMs =
          intervalMs == MIN_INTERVAL_MS
              ? -1
              : Math.floorMod(HashCommon.mix(id.shard()), intervalMs);
      task.getInput().getWatermarks().offerSummary(valid, intervalMs, phaseMs);
    }
  }

  private void disconnect() {
    if (client != null) {
      client.close();
      client = null;
    }
  }
}
