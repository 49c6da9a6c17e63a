package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.compat.BasicWatermark;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The watermark of a stage that uses event time, or that lies on a path to one. Other stages have
 * none. Between tasks it travels as a handoff, so it is logged and keeps its order with the
 * records.
 */
final class StageWatermark {
  private final ChainContext chain;
  private final Operator operator;
  private final WatermarkSource source;
  private final LongUnaryOperator windowLag;

  /** Where each incoming edge's senders start among the inputs of the merger. */
  private final Map<Integer, Integer> firstInputIndexesByEdge = new HashMap<>();

  private final List<Edge> outgoingEdges;
  private final WatermarkBroadcaster broadcaster;
  private final TaskProgress.@Nullable Tracker tracker;
  private Watermark current = BasicWatermark.INITIAL;

  private StageWatermark(ChainContext chain, Operator operator, List<Edge> outgoingEdges) {
    this.chain = chain;
    this.operator = operator;
    this.outgoingEdges = outgoingEdges;
    windowLag = WindowLag.createFunction(operator.stage, chain.topology.graph());
    source = operator instanceof WatermarkSource own ? own : createMerger(operator.stage);
    tracker = describeTracker(operator.stage, chain.topology.graph());
    broadcaster =
        new WatermarkBroadcaster(
            chain,
            operator,
            outgoingEdges.stream().filter(chain.topology.graph()::crossesTasks).toList());
  }

  /** Returns the watermark of {@code operator}, or null if no stage needs it. */
  static @Nullable StageWatermark createIfNeeded(ChainContext chain, Operator operator) {
    StageGraph graph = chain.topology.graph();
    List<Edge> outgoingEdges =
        graph.getEdges().stream()
            .filter(edge -> edge.upstream().index() == operator.stage.index())
            .filter(graph::carriesWatermarks)
            .toList();
    return outgoingEdges.isEmpty() && !operator.stage.usesEventTime()
        ? null
        : new StageWatermark(chain, operator, outgoingEdges);
  }

  long getTimeMs() {
    return current.timeMs();
  }

  TaskProgress.StageWatermark describeProgress(Stage stage) {
    return new TaskProgress.StageWatermark(
        stage.name(), current.timeMs(), tracker, !current.isIdle() && !current.isSkewed());
  }

  long getWakeupTimeMs() {
    return Math.min(source.getUpdateTimeMs(), broadcaster.getDueTimeMs());
  }

  /** Takes what a {@link WatermarkBroadcaster} wrote after the edge's id. */
  void offerHandoff(Edge edge, Decoder decoder) {
    offerWatermark(
        edge, Math.toIntExact(decoder.readVarLong()), BasicWatermark.decodeHandoff(decoder));
  }

  /** Reads the stored watermark, which a new executor must have before it makes any call. */
  void loadTime() {
    current = source.loadWatermark();
    broadcaster.loadLastBroadcast();
  }

  void applyStall(Stall stall) {
    source.applyStall(stall);
  }

  void updateTime() {
    current = source.updateWatermark();
  }

  /** Passes the watermark on. The stage must have fired its timers, and routed their outputs. */
  void publishTime(Map<Integer, Operator> operatorsByStage) {
    Watermark output = getOutputWatermark();
    broadcaster.broadcastIfDue(output);
    for (Edge edge : outgoingEdges) {
      Operator target = operatorsByStage.get(edge.target().index());
      if (target != null) {
        Objects.requireNonNull(target.watermark).offerWatermark(edge, chain.task.shard(), output);
      }
    }
  }

  /** Returns a watermark that no later output of the stage precedes. */
  private Watermark getOutputWatermark() {
    if (chain.follows(ReplayRules.UNPOSTPONED_TIMERS)) {
      return current;
    }
    long postponedTimeMs = operator.getPostponedTimeMs();
    Watermark fired =
        postponedTimeMs == Long.MAX_VALUE
            ? source.createReport(current)
            : new Watermark(
                Math.max(0, postponedTimeMs - 1),
                /* isIdle= */ false,
                /* isSkewed= */ false,
                current.confirmedTimeMs());
    return fired.withTime(windowLag.applyAsLong(fired.timeMs()));
  }

  private void offerWatermark(Edge edge, int senderShard, Watermark watermark) {
    int firstIndex = Objects.requireNonNull(firstInputIndexesByEdge.get(edge.id()));
    ((WatermarkMerger) source)
        .offerWatermark(
            firstIndex + (chain.topology.graph().crossesTasks(edge) ? senderShard : 0), watermark);
  }

  private WatermarkMerger createMerger(Stage stage) {
    StageGraph graph = chain.topology.graph();
    BitSet siblingStages = findStagesAfterHandoff(graph);
    List<Set<Integer>> originsByStage = listOrigins(graph);
    BitSet trailingStages = WindowLag.findTrailingStages(graph);
    var senders = new ArrayList<WatermarkMerger.Senders>();
    int inputCount = 0;
    for (Edge edge : graph.getEdges()) {
      if (edge.target().index() == stage.index() && !edge.isBroadcast()) {
        int firstIndex = inputCount;
        firstInputIndexesByEdge.put(edge.id(), firstIndex);
        inputCount +=
            graph.crossesTasks(edge)
                ? chain.topology.getShardCount(graph.getChainIndex(edge.upstream()))
                : 1;
        senders.add(
            new WatermarkMerger.Senders(
                firstIndex,
                inputCount,
                siblingStages.get(edge.upstream().index()),
                trailingStages.get(edge.upstream().index()),
                originsByStage.get(edge.upstream().index())));
      }
    }
    return new WatermarkMerger(chain, stage, senders);
  }

  private static TaskProgress.@Nullable Tracker describeTracker(Stage stage, StageGraph graph) {
    if (!(stage.operation() instanceof Stage.EventTime settings)) {
      return null;
    }
    List<Set<Integer>> originsByStage = listOrigins(graph);
    return new TaskProgress.Tracker(
        settings.maxDisorder().toMillis(),
        graph.getStages().stream()
            .filter(Stage::usesEventTime)
            .map(Stage::index)
            .filter(index -> originsByStage.get(index).contains(stage.index()))
            .toList());
  }

  /** Returns, for each stage, the indexes of the stages that its watermark derives from. */
  private static List<Set<Integer>> listOrigins(StageGraph graph) {
    var originsByStage = new ArrayList<Set<Integer>>();
    for (Stage stage : graph.getStages()) {
      var origins = new HashSet<Integer>();
      if (stage.operation() instanceof Stage.EventTime) {
        origins.add(stage.index());
      } else {
        graph.getEdges().stream()
            .filter(edge -> edge.target().index() == stage.index() && !edge.isBroadcast())
            .forEach(edge -> origins.addAll(originsByStage.get(edge.upstream().index())));
      }
      originsByStage.add(origins);
    }
    return originsByStage;
  }

  /** Returns the indexes of the stages whose every task gets the watermarks of all partitions. */
  private static BitSet findStagesAfterHandoff(StageGraph graph) {
    var indexes = new BitSet();
    for (Stage stage : graph.getStages()) {
      indexes.set(
          stage.index(), !stage.isTopic() && !(stage.operation() instanceof Stage.EventTime));
    }
    for (Edge edge : graph.getEdges()) {
      if (!graph.crossesTasks(edge) && !indexes.get(edge.upstream().index())) {
        indexes.clear(edge.target().index());
      }
    }
    return indexes;
  }
}
