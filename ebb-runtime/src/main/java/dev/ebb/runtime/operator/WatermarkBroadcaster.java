package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.watermark.EventTimeCodec;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.compat.BasicWatermark;
import java.util.List;

/** Hands one stage's watermark to all other tasks that read the stage, behind its records. */
final class WatermarkBroadcaster {
  /** A broadcast costs a slice for each reading task, so a mere advance waits this long. */
  private static final long MIN_INTERVAL_MS = 200;

  static final String TABLE_PREFIX = "watermark-broadcast/";

  private record Broadcast(Watermark watermark, long timeMs, int version) {}

  private record LegacyBroadcast(BasicWatermark watermark, long timeMs, int version) {
    Broadcast upgrade() {
      return new Broadcast(watermark.extend(), timeMs, version);
    }
  }

  private static final Codec<Broadcast> CODEC =
      EventTimeCodec.of(Broadcast.class, LegacyBroadcast.class, LegacyBroadcast::upgrade);

  private final ChainContext chain;
  private final Operator operator;
  private final List<Edge> edges;
  private final TaskValue<Broadcast> lastBroadcast;
  private long dueTimeMs;

  /** The {@link ChainContext#getWatermarkRequestCount} that the readers have had an answer to. */
  private long answeredRequestCount;

  WatermarkBroadcaster(ChainContext chain, Operator operator, List<Edge> edges) {
    this.chain = chain;
    this.operator = operator;
    this.edges = edges;
    lastBroadcast =
        new TaskValue<>(
            chain.state,
            TABLE_PREFIX + operator.stage.name(),
            CODEC,
            new Broadcast(BasicWatermark.INITIAL, 0, chain.topology.getVersion()));
  }

  long getDueTimeMs() {
    return dueTimeMs;
  }

  /** Reads the store, so that {@link #broadcastIfDue} cannot miss. */
  void loadLastBroadcast() {
    lastBroadcast.get();
  }

  void broadcastIfDue(Watermark watermark) {
    Broadcast last = lastBroadcast.get();
    dueTimeMs = watermark.equals(last.watermark) ? Long.MAX_VALUE : last.timeMs + MIN_INTERVAL_MS;
    int version = chain.topology.getVersion();
    if (chain.timeMs >= dueTimeMs
        || watermark.isIdle() != last.watermark.isIdle()
        || version != last.version) {
      lastBroadcast.set(new Broadcast(watermark, chain.timeMs, version));
      dueTimeMs = Long.MAX_VALUE;
      edges.forEach(edge -> sendWatermark(edge, watermark));
    } else if (answeredRequestCount < chain.getWatermarkRequestCount()) {
      edges.forEach(edge -> sendWatermark(edge, last.watermark));
    }
    answeredRequestCount = chain.getWatermarkRequestCount();
  }

  private void sendWatermark(Edge edge, Watermark watermark) {
    StageGraph graph = chain.topology.graph();
    int targetChain = graph.getChainIndex(edge.target());
    Encoder handoff = chain.beginRecord();
    handoff.writeVarLong(HandoffHeader.ofWatermark(chain.topology.getLinkIndex(edge)));
    handoff.writeVarLong(chain.task.shard());
    BasicWatermark.encodeHandoff(watermark, handoff);
    for (int shard = 0; shard < chain.topology.getShardCount(targetChain); shard++) {
      if (targetChain != chain.task.chain() || shard != chain.task.shard()) {
        chain.sendHandoff(targetChain, shard, operator.checksum);
      }
    }
  }
}
