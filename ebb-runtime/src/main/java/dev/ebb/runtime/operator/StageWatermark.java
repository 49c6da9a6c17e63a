package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.watermark.LinkWatermark;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.WatermarkRange;
import dev.ebb.runtime.watermark.WatermarkReport;
import dev.ebb.runtime.watermark.WindowLag;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The watermark of a stage that uses event time or is a join, or that lies on a path to one. Other
 * stages have none.
 */
final class StageWatermark {
  static final String CONFIRMED_TABLE_PREFIX = "has-confirmation/";

  /** A stopped source confirms nothing, and must not keep a deduplication's ids for good. */
  private static final long MAX_ID_RETENTION_DELAY_MS = 300_000;

  final Operator operator;
  final WatermarkSource source;
  private final ChainContext chain;
  private final List<Edge> outgoingEdges;
  private Watermark current = Watermark.INITIAL;

  /** For each of {@link #outgoingEdges}, its link, or -1 if it stays within the task. */
  private final int[] linkIndexes;

  /**
   * Null unless the stage compares send times. It does not wait for its first confirmation, which
   * follows a source's whole history, and never comes from an idle task of an earlier revision.
   */
  private final @Nullable TaskValue<Boolean> hasConfirmation;

  private final LongUnaryOperator windowLag;
  private final List<Integer> readerIndexes;
  private WatermarkRange published = WatermarkRange.of(Watermark.INITIAL);

  /**
   * Creates the watermark of {@code operator}.
   *
   * @param earlierTimerOperators the chain's earlier operators that may hold outputs back
   */
  StageWatermark(
      ChainContext chain,
      Operator operator,
      List<Edge> outgoingEdges,
      List<Operator> earlierTimerOperators) {
    this.chain = chain;
    this.operator = operator;
    this.outgoingEdges = outgoingEdges;
    linkIndexes = outgoingEdges.stream().mapToInt(chain.topology::getLinkIndex).toArray();
    windowLag = WindowLag.createFunction(operator.stage, chain.topology.graph());
    hasConfirmation =
        chain.sendTimes.isReadBy(operator.stage)
            ? new TaskValue<>(
                chain.state, CONFIRMED_TABLE_PREFIX + operator.stage.name(), Codecs.BOOLEAN, false)
            : null;
    source = createSource(chain, operator, outgoingEdges, earlierTimerOperators);
    readerIndexes =
        source instanceof EventTimeSource
            ? listReaders(operator.stage, chain.topology.graph())
            : List.of();
  }

  long getTimeMs() {
    return current.timeMs();
  }

  /** Returns the time through which the stage's entries may expire. */
  long getExpiryTimeMs() {
    if (hasConfirmation == null) {
      return current.confirmedTimeMs();
    }
    return hasConfirmation.get()
        ? Math.max(current.confirmedTimeMs(), chain.timeMs - MAX_ID_RETENTION_DELAY_MS)
        : chain.timeMs;
  }

  TaskProgress.StageWatermark describeProgress(long nowMs) {
    TaskProgress.Tracker tracker =
        source instanceof EventTimeSource partition
            ? partition.describeTracker(readerIndexes, nowMs)
            : null;
    return new TaskProgress.StageWatermark(
        operator.stage.name(), current.timeMs(), tracker, !current.isIdle() && !current.isSkewed());
  }

  long getWakeupTimeMs() {
    return source.getUpdateTimeMs();
  }

  /** Reads the stored watermark, which a new executor must have before it makes any call. */
  void loadTime() {
    current = source.loadWatermark();
    if (hasConfirmation != null) {
      var _ = hasConfirmation.get();
    }
  }

  void updateTime() {
    current = source.updateWatermark().limitConfirmedTime(chain.timeMs);
    if (hasConfirmation != null && current.confirmedTimeMs() > 0) {
      hasConfirmation.set(true);
    }
  }

  /** Returns the watermark for the stage's readers, if the stage holds nothing back. */
  Watermark createReport() {
    return source.createReport(current);
  }

  /** Passes the watermark on. The stage must have fired its timers, and routed their outputs. */
  void publishTime(Map<Integer, Operator> operatorsByStage) {
    boolean hasPostponedOutputs = operator.getPostponedTimeMs() != Long.MAX_VALUE;
    Watermark report = createReport();
    Watermark followed = report.withTime(source.getFollowedMs());
    published =
        WatermarkRange.of(
                limitToOutputs(operator.limitWatermark(report))
                    .limitConfirmedTime(hasPostponedOutputs ? 0 : chain.timeMs),
                source.getSkippedSinceMs(),
                source.getResumedMs(),
                source.hasStarted())
            .withFollowedTime(
                followed.timeMs() > report.timeMs()
                    ? limitToOutputs(operator.limitWatermark(followed)).timeMs()
                    : 0,
                source.getLagMs());
    for (int index = 0; index < linkIndexes.length; index++) {
      Edge edge = outgoingEdges.get(index);
      if (linkIndexes[index] < 0) {
        Operator target = Objects.requireNonNull(operatorsByStage.get(edge.target().index()));
        ((WatermarkMerger) Objects.requireNonNull(target.watermark).source)
            .offerLocalWatermark(edge, selectRange(edge));
      }
    }
  }

  /** Adds what the last {@link #publishTime} has left for other tasks to {@code senders}. */
  void collectSenders(List<WatermarkReport.Senders> senders) {
    for (int index = 0; index < linkIndexes.length; index++) {
      if (linkIndexes[index] >= 0) {
        List<WatermarkRange> ranges = List.of(selectRange(outgoingEdges.get(index)));
        senders.add(
            new WatermarkReport.Senders(
                new LinkWatermark(linkIndexes[index], chain.topology.getVersion(), ranges),
                List.of(chain.task.shard()),
                chain.topology.getShardCount(chain.task.chain())));
      }
    }
  }

  /** Returns a watermark that no later output of the stage precedes. */
  private Watermark limitToOutputs(Watermark reported) {
    long postponedTimeMs = operator.getPostponedTimeMs();
    Watermark fired =
        postponedTimeMs == Long.MAX_VALUE
            ? reported
            : new Watermark(
                Math.max(0, postponedTimeMs - 1),
                /* isIdle= */ false,
                /* isSkewed= */ false,
                reported.confirmedTimeMs());
    return fired.withTime(windowLag.applyAsLong(fired.timeMs()));
  }

  /** A path that leads only to a join must not wait for idle partitions. */
  private WatermarkRange selectRange(Edge edge) {
    return chain.topology.graph().carriesEventTime(edge)
        ? published
        : WatermarkRange.of(Watermark.ofConfirmation(published.confirmedTimeMs()));
  }

  private static WatermarkSource createSource(
      ChainContext chain,
      Operator operator,
      List<Edge> outgoingEdges,
      List<Operator> earlierTimerOperators) {
    if (operator instanceof EventTimeOperator eventTime) {
      return eventTime.createWatermarkSource();
    }
    return operator.stage.isTopic()
        ? new InputConfirmation(
            chain,
            /* tableSuffix= */ "",
            /* feedsJoin= */ outgoingEdges.stream()
                .anyMatch(chain.topology.graph()::carriesWatermarks))
        : new WatermarkMerger(chain, operator.stage, earlierTimerOperators);
  }

  private static List<Integer> listReaders(Stage stage, StageGraph graph) {
    return graph.getStages().stream()
        .filter(Stage::usesEventTime)
        .filter(reader -> graph.getEventTimePaths().getOrigins(reader).contains(stage.index()))
        .map(Stage::index)
        .toList();
  }
}
