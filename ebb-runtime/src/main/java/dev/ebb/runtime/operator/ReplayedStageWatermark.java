package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.eventtime.compat.Stall;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.compat.BasicWatermark;
import dev.ebb.runtime.watermark.compat.LegacyWatermarkMerger;
import dev.ebb.runtime.watermark.compat.ReplayedChain;
import dev.ebb.runtime.watermark.compat.WatermarkBroadcaster;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Connects a stage to the watermarks of earlier releases, while it replays their blocks. */
final class ReplayedStageWatermark extends StageWatermark implements ReplayedChain {
  private final WatermarkBroadcaster broadcaster;

  /** Null if the stage tracks event time. */
  private final @Nullable LegacyWatermarkMerger merger;

  ReplayedStageWatermark(ChainContext chain, Operator operator, List<Edge> outgoingEdges) {
    super(chain, operator, outgoingEdges, /* earlierTimerOperators= */ List.of());
    merger =
        operator instanceof EventTimeOperator
            ? null
            : new LegacyWatermarkMerger(this, operator.stage);
    broadcaster = new WatermarkBroadcaster(this, operator.stage, outgoingEdges);
  }

  /** Takes what a {@link WatermarkBroadcaster} wrote after the header. */
  void offerHandoff(Edge edge, Decoder decoder) {
    Objects.requireNonNull(merger)
        .offerWatermark(
            edge, Math.toIntExact(decoder.readVarLong()), BasicWatermark.decodeHandoff(decoder));
  }

  @Override
  long getWakeupTimeMs() {
    return Math.min(
        merger == null ? super.getWakeupTimeMs() : merger.getUpdateTimeMs(),
        broadcaster.getDueTimeMs());
  }

  @Override
  void loadTime() {
    current = merger == null ? source.loadWatermark() : merger.loadWatermark();
    broadcaster.loadLastBroadcast();
  }

  void applyStall(Stall stall) {
    if (merger == null) {
      ((ReplayedEventTimeSource) source).applyStall(stall);
    } else {
      merger.applyStall(stall.durationMs(), stall.isInputDown(), stall.availableChains());
    }
  }

  @Override
  void updateTime() {
    current = merger == null ? source.updateWatermark() : merger.updateWatermark();
  }

  @Override
  void publishTime(Map<Integer, Operator> operatorsByStage) {
    Watermark output =
        chain.follows(ReplayRules.UNPOSTPONED_TIMERS)
            ? current
            : limitToOutputs(merger == null ? current : merger.createReport(current));
    broadcaster.broadcastIfDue(output);
    for (Edge edge : outgoingEdges) {
      Operator target = operatorsByStage.get(edge.target().index());
      if (target != null && target.watermark instanceof ReplayedStageWatermark reader) {
        Objects.requireNonNull(reader.merger).offerWatermark(edge, chain.task.shard(), output);
      }
    }
  }

  @Override
  public TaskId getTask() {
    return chain.task;
  }

  @Override
  public Topology getTopology() {
    return chain.topology;
  }

  @Override
  public TaskState getState() {
    return chain.state;
  }

  @Override
  public long getBlockTimeMs() {
    return chain.timeMs;
  }

  @Override
  public void requestWatermarkRepeat() {
    chain.requestWatermarkRepeat();
  }

  @Override
  public long getWatermarkRequestCount() {
    return chain.getWatermarkRequestCount();
  }

  @Override
  public Encoder beginHandoff(int linkIndex) {
    Encoder handoff = chain.beginRecord();
    handoff.writeVarLong(HandoffHeader.ofWatermark(linkIndex));
    return handoff;
  }

  @Override
  public void sendHandoff(int targetChain, int targetShard) {
    chain.sendHandoff(targetChain, targetShard, operator.checksum);
  }
}
