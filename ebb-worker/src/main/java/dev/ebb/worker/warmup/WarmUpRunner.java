package dev.ebb.worker.warmup;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.runtime.graph.Topology;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Sends records along a worker's whole path, with no effect outside the process. */
@FunctionalInterface
public interface WarmUpRunner {
  /**
   * Starts on other threads. Cancelling returns once they run no more user code.
   *
   * @param topologies the worker's own instances of the pipeline, whose code is to be compiled
   * @param isAwaited whether the worker could take tasks by now; until then the run goes on
   * @param onEnd learns, on any thread, whether the run has succeeded
   */
  Cancellable start(
      Deployment deployment,
      List<Topology> topologies,
      InputSample sample,
      BooleanSupplier isAwaited,
      Consumer<Boolean> onEnd);
}
