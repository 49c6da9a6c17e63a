package dev.ebb.runtime.watermark.compat;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.watermark.EventTimeCodec;
import dev.ebb.runtime.watermark.Watermark;
import java.util.List;

/** Hands one stage's watermark to all other tasks that read the stage, behind its records. */
public final class WatermarkBroadcaster {
  /** A broadcast costs a slice for each reading task, so a mere advance waits this long. */
  private static final long MIN_INTERVAL_MS = 200;

  public static final String TABLE_PREFIX = "watermark-broadcast/";

  private record Broadcast(Watermark watermark, long timeMs, int version) {}

  private record LegacyBroadcast(BasicWatermark watermark, long timeMs, int version) {
    Broadcast upgrade() {
      return new Broadcast(watermark.extend(), timeMs, version);
    }
  }

  private static final Codec<Broadcast> CODEC =
      EventTimeCodec.of(Broadcast.class, LegacyBroadcast.class, LegacyBroadcast::upgrade);

  private final ReplayedChain chain;
  private final List<Edge> edges;
  private final TaskValue<Broadcast> lastBroadcast;
  private long dueTimeMs;

  /** The {@link ReplayedChain#getWatermarkRequestCount} that the readers have had an answer to. */
  private long answeredRequestCount;

  public WatermarkBroadcaster(ReplayedChain chain, Stage stage, List<Edge> edges) {
    this.chain = chain;
    this.edges = edges.stream().filter(chain.getTopology().graph()::crossesTasks).toList();
    lastBroadcast =
        new TaskValue<>(
            chain.getState(),
            TABLE_PREFIX + stage.name(),
            CODEC,
            new Broadcast(BasicWatermark.INITIAL, 0, chain.getTopology().getVersion()));
  }

  public long getDueTimeMs() {
    return dueTimeMs;
  }

  /** Reads the store, so that {@link #broadcastIfDue} cannot miss. */
  public void loadLastBroadcast() {
    lastBroadcast.get();
  }

  public void broadcastIfDue(Watermark watermark) {
    Broadcast last = lastBroadcast.get();
    dueTimeMs = watermark.equals(last.watermark) ? Long.MAX_VALUE : last.timeMs + MIN_INTERVAL_MS;
    int version = chain.getTopology().getVersion();
    if (chain.getBlockTimeMs() >= dueTimeMs
        || watermark.isIdle() != last.watermark.isIdle()
        || version != last.version) {
      lastBroadcast.set(new Broadcast(watermark, chain.getBlockTimeMs(), version));
      dueTimeMs = Long.MAX_VALUE;
      edges.forEach(edge -> sendWatermark(edge, watermark));
    } else if (answeredRequestCount < chain.getWatermarkRequestCount()) {
      edges.forEach(edge -> sendWatermark(edge, last.watermark));
    }
    answeredRequestCount = chain.getWatermarkRequestCount();
  }

  private void sendWatermark(Edge edge, Watermark watermark) {
    StageGraph graph = chain.getTopology().graph();
    int targetChain = graph.getChainIndex(edge.target());
    Encoder handoff = chain.beginHandoff(chain.getTopology().getLinkIndex(edge));
    handoff.writeVarLong(chain.getTask().shard());
    BasicWatermark.encodeHandoff(watermark, handoff);
    for (int shard = 0; shard < chain.getTopology().getShardCount(targetChain); shard++) {
      if (targetChain != chain.getTask().chain() || shard != chain.getTask().shard()) {
        chain.sendHandoff(targetChain, shard);
      }
    }
  }
}
