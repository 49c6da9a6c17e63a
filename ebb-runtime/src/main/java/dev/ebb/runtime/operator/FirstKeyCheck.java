package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.output.ChainOutput;
import java.util.List;
import java.util.Objects;

/**
 * Runs a source task's records up to their first keys, without effect, and tells whether a real run
 * would keep them all in that task.
 */
public final class FirstKeyCheck {
  private final ChainContext chain;
  private final ChainExecutor executor;
  private boolean hasForeignKey;

  /** The chain must pass {@link #supportsChain}. */
  public FirstKeyCheck(TaskId task, Topology topology, TaskState state) {
    chain = new ChainContext(task, topology, state, ChainOutput.NONE, /* isSpeculative= */ true);
    chain.stopsAtKeys = true;
    chain.keyObserver = this::checkKey;
    executor = new ChainExecutor(chain, List.of());
  }

  /** Returns whether a chain's first keys follow from each record alone, and it feeds no table. */
  public static boolean supportsChain(TaskId task, Topology topology) {
    StageGraph graph = topology.graph();
    return topology.getChain(task).isSource()
        && graph.getTablePaths().getTargets(task.chain()).chains().isEmpty()
        && isStatelessUpToKeys(graph, topology.getChain(task).stages().getFirst());
  }

  /** Returns the executor to which the caller offers the records. */
  public ChainExecutor getExecutor() {
    return executor;
  }

  /** Returns false if a record so far has a key of another task, or may get one in a real run. */
  public boolean hasOnlyOwnKeys() {
    return !hasForeignKey && !chain.hasUnrepeatableCall;
  }

  private void checkKey(Edge edge, Object key) {
    hasForeignKey |=
        chain.topology.graph().getChainIndex(edge.target()) != chain.task.chain()
            || chain.task.shard()
                != chain.shardSelector.selectShard(
                    Objects.requireNonNull(edge.getKeyType()),
                    key,
                    chain.topology.getShardCount(chain.task.chain()));
  }

  private static boolean isStatelessUpToKeys(StageGraph graph, Stage upstream) {
    return graph.getEdges().stream()
        .filter(edge -> edge.upstream().index() == upstream.index() && !edge.assignsFirstKey())
        .map(Edge::target)
        .filter(stage -> graph.getChainIndex(stage) == graph.getChainIndex(upstream))
        .allMatch(stage -> isStateless(stage.operation()) && isStatelessUpToKeys(graph, stage));
  }

  private static boolean isStateless(Stage.Operation operation) {
    return operation instanceof Stage.FlatMap
        || operation instanceof Stage.EventTime
        || operation instanceof Stage.Sink;
  }
}
