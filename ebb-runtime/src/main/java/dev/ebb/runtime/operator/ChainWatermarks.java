package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.watermark.LinkWatermark;
import dev.ebb.runtime.watermark.WatermarkReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The watermarks of one task's stages, and what they exchange with other tasks. */
final class ChainWatermarks {
  private final ChainContext chain;
  private final List<StageWatermark> stages = new ArrayList<>();
  private final List<StageWatermark> joins;
  private final List<PartitionSource> partitionSources = new ArrayList<>();
  private @Nullable Runnable pendingStall;

  /** Sets the watermark of each of {@code operators}. */
  ChainWatermarks(ChainContext chain, Operator[] operators) {
    this.chain = chain;
    StageGraph graph = chain.topology.graph();
    var timerOperators = new ArrayList<Operator>();
    for (Operator operator : operators) {
      List<Edge> edges =
          graph.getEdges().stream()
              .filter(edge -> edge.upstream().index() == operator.stage.index())
              .filter(edge -> graph.carriesWatermarks(edge) || chain.sendTimes.isCarriedBy(edge))
              .toList();
      if (!edges.isEmpty()
          || operator.stage.usesEventTime()
          || chain.expiresByConfirmation(operator.stage)) {
        operator.watermark =
            new StageWatermark(chain, operator, edges, List.copyOf(timerOperators));
        stages.add(operator.watermark);
        if (operator.watermark.source instanceof PartitionSource source && !chain.isSpeculative) {
          partitionSources.add(source);
        }
      }
      if (operator.stage.usesEventTime() || operator instanceof AsyncOperator) {
        timerOperators.add(operator);
      }
    }
    joins =
        stages.stream().filter(each -> chain.expiresByConfirmation(each.operator.stage)).toList();
    if (chain.expiry != null) {
      chain.expiry.setJoinNames(
          joins.stream().map(join -> nameConfirmedState(join.operator.stage)).toList());
    }
  }

  boolean isEmpty() {
    return stages.isEmpty();
  }

  boolean tracksProducers() {
    return !partitionSources.isEmpty();
  }

  void offerStall(IngressStall stall) {
    pendingStall =
        () -> {
          partitionSources.forEach(source -> source.applyStall(stall));
          chain.sendTimes.applyStall(stall);
        };
  }

  /** Applies the offered stall once. The watermarks must be loaded. */
  void applyStall() {
    if (pendingStall != null) {
      pendingStall.run();
      pendingStall = null;
    }
  }

  void finishBlock() {
    partitionSources.forEach(PartitionSource::finishBlock);
  }

  void forEach(Consumer<StageWatermark> action) {
    stages.forEach(action);
  }

  /** A link that no stage of this version reads is ignored. */
  void offerWatermarks(List<LinkWatermark> links) {
    for (StageWatermark stage : stages) {
      if (stage.source instanceof WatermarkMerger merger) {
        links.forEach(merger::offerLinkWatermark);
      }
    }
  }

  /** Returns the time up to which the inputs of all the chain's joins are complete. */
  long getJoinTimeMs() {
    long timeMs = chain.timeMs;
    for (StageWatermark join : joins) {
      timeMs = Math.min(timeMs, join.getExpiryTimeMs());
    }
    return timeMs;
  }

  /** See {@link ChainExecutor#createWatermarkReport}. */
  @Nullable WatermarkReport createReport() {
    if (stages.isEmpty()) {
      return WatermarkReport.EMPTY;
    }
    if (chain.output.hasQueuedRecords()) {
      return null;
    }
    var senders = new ArrayList<WatermarkReport.Senders>();
    long awaitedTimeMs = chain.expiry == null ? Long.MAX_VALUE : chain.expiry.getJoinWakeupTimeMs();
    for (StageWatermark stage : stages) {
      stage.collectSenders(senders);
      if (stage.source instanceof WatermarkMerger merger) {
        awaitedTimeMs = Math.min(awaitedTimeMs, merger.getAwaitedTimeMs());
      }
    }
    return new WatermarkReport(senders, awaitedTimeMs);
  }

  /** Returns a time before which only an input can change a watermark or a join's records. */
  long getWakeupTimeMs() {
    long earliestMs = Long.MAX_VALUE;
    for (StageWatermark stage : stages) {
      earliestMs = Math.min(earliestMs, stage.getWakeupTimeMs());
    }
    // The records of a join that a deploy has removed expire by the task's time.
    return !joins.isEmpty() || chain.expiry == null
        ? earliestMs
        : Math.min(earliestMs, chain.expiry.getJoinWakeupTimeMs());
  }

  List<TaskProgress.StageWatermark> describeProgress(long nowMs) {
    return stages.stream().map(stage -> stage.describeProgress(nowMs)).toList();
  }

  private static String nameConfirmedState(Stage stage) {
    return stage.isJoin() ? stage.name() : stage.name() + '/' + Stage.SendTimeProvider.STATE_NAME;
  }
}
