package dev.ebb.worker.speculation;

import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.Speculation;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.TracedTimers;
import dev.ebb.worker.context.PipelineContext;
import dev.ebb.worker.context.WorkerResources;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.input.BlockReader;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Runs a block without effect, one record at a time, and collects the keys that it selects. The
 * timers of a record's key fire at once, and a combine emits at once.
 */
final class KeyTracer {
  private final Topology topology;
  private final ChainExecutor executor;
  private final BlockReader reader;
  private Map<Integer, Set<String>> keysByLink = new TreeMap<>();

  KeyTracer(
      Task task,
      Block block,
      Topology topology,
      WorkerResources resources,
      PipelineContext pipeline,
      TracedTimers timers) {
    this.topology = topology;
    reader = new BlockReader(block, resources.batchDecoder());
    TaskState state = task.createStateView();
    state.enableStackProbe();
    executor = ChainExecutor.createSpeculative(task.getId(), topology, state);
    executor.setExternalValues(pipeline.externalValues());
    executor.observeKeys(this::addKey);
    executor.traceTimers(timers);
    executor.beginBlock(block.number(), block.timeMs());
  }

  boolean isAtEnd() {
    return reader.isAtEnd();
  }

  /**
   * Returns the text forms of the keys that the next record leads to, by their link's index.
   *
   * @throws Speculation.AbandonedError if a call was abandoned, also if it has caught that error
   */
  Map<Integer, Set<String>> traceRecord(Duration timeout) {
    keysByLink = new TreeMap<>();
    try (var _ = Speculation.begin(topology.graph(), timeout)) {
      reader.offerRecords(executor, 1);
      executor.drain(() -> false);
    } catch (Throwable e) {
      if (!topology.graph().hasAbandonedCall() || TrialRun.hasCorruptedWorker(e)) {
        throw e;
      }
    }
    if (topology.graph().hasAbandonedCall()) {
      throw new Speculation.AbandonedError();
    }
    return keysByLink;
  }

  private void addKey(Edge edge, Object key) {
    keysByLink
        .computeIfAbsent(topology.getLinkIndex(edge), _ -> new TreeSet<>())
        .add(Objects.requireNonNull(edge.target().keyType()).formatKey(key));
  }
}
