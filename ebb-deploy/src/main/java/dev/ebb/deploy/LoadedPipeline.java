package dev.ebb.deploy;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.runtime.graph.Topology;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * One version of the pipeline on a worker.
 *
 * @param topologies one instance for each core that runs tasks
 * @param resources its class loaders and files
 */
public record LoadedPipeline(List<Topology> topologies, Closeable resources) {
  /** Loads a version's code. */
  @FunctionalInterface
  public interface Loader {
    /** Blocks, and throws whatever the pipeline's definition throws. */
    LoadedPipeline loadPipeline(Deployment deployment) throws IOException;
  }
}
