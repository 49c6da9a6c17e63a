package dev.ebb.runtime.operator;

import dev.ebb.api.FlatMapFunction;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.SinkEncoding;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;

/** Runs a {@link FlatMapFunction}. */
final class StatelessOperator extends Operator {
  private final FlatMapFunction<Object, Object> function;
  private final boolean feedsOnlySinks;

  StatelessOperator(ChainContext chain, Stage stage, FlatMapFunction<Object, Object> function) {
    super(chain, stage);
    this.function = function;
    feedsOnlySinks = feedsOnlySinks(chain.topology.graph(), stage);
  }

  @Override
  CallLoop createLoop() {
    return CallLoop.create(this, function);
  }

  @Override
  void runLoop(CallLoop loop, RecordBatch batch) {
    if (feedsOnlySinks) {
      SinkEncoding.runStep(() -> loop.runCalls(batch));
    } else {
      loop.runCalls(batch);
    }
  }

  /** Returns whether no output of {@code stage} can reach a table or any state. */
  private static boolean feedsOnlySinks(StageGraph graph, Stage stage) {
    var reached = new BitSet();
    var pending = new ArrayDeque<>(List.of(stage));
    while (!pending.isEmpty()) {
      int upstreamIndex = pending.removeFirst().index();
      for (Edge edge : graph.getEdges()) {
        if (edge.upstream().index() != upstreamIndex) {
          continue;
        }
        Stage.Operation reader = edge.target().operation();
        if (!(reader instanceof Stage.FlatMap || reader instanceof Stage.Sink)) {
          return false;
        }
        if (!reached.get(edge.target().index())) {
          reached.set(edge.target().index());
          pending.add(edge.target());
        }
      }
    }
    return true;
  }
}
