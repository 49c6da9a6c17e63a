package dev.ebb.simulated.cluster;

import dev.ebb.api.Pipeline;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.deploy.ContentStore;
import dev.ebb.deploy.LoadedPipeline;
import dev.ebb.runtime.graph.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The code of all versions of a simulated cluster's pipeline. A jar's hash is its index here. */
final class SimulatedJars {
  private final ClusterConfig config;
  private final List<Supplier<Pipeline>> definitions = new ArrayList<>();

  SimulatedJars(ClusterConfig config) {
    this.config = config;
  }

  Deployment addVersion(Supplier<Pipeline> definition, @Nullable Deployment previous) {
    definitions.add(definition);
    Topology topology =
        Topology.createSuccessor(
            definition.get().getStages(),
            config.isChainingEnabled(),
            previous == null ? Layout.EMPTY : previous.layout(),
            new ShardCounts(config.shardCount(), config.partitionCount()));
    return new Deployment(
        "test",
        Integer.toString(definitions.size() - 1),
        Map.of(),
        Map.of(),
        config.isChainingEnabled(),
        previous == null ? null : ContentStore.computeHash(Deployment.CODEC.toByteArray(previous)),
        topology.layout());
  }

  LoadedPipeline loadPipeline(Deployment deployment, int coreCount) {
    Pipeline pipeline = definitions.get(Integer.parseInt(deployment.jarHash())).get();
    return new LoadedPipeline(
        Collections.nCopies(coreCount, Topology.of(pipeline, deployment)), () -> {});
  }
}
