package dev.ebb.worker.deploy;

import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.Deployment;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.TreeMap;

/** Stores a pipeline's jar and files by content hash, and loads them on a worker. Calls block. */
public final class Deployments {
  private static final String CONTENT_PREFIX = "content/";
  private static final int MAX_WORKERS_WITH_FINE_SHARDS = 64;

  private Deployments() {}

  /**
   * Returns a source shard count that lets {@code maxWorkers} workers share the load evenly: four
   * for each of the first 64 workers, and two for each further one. Channels grow with the square
   * of the count, and clients' batches shrink with it.
   */
  public static int chooseShardCount(int maxWorkers) {
    return 2 * (maxWorkers + Math.min(maxWorkers, MAX_WORKERS_WITH_FINE_SHARDS));
  }

  /** Checks the pipeline by defining it, and uploads what it consists of. */
  public static Deployment publish(
      ObjectStore store,
      Path jar,
      String pipelineName,
      Map<String, String> parameters,
      boolean isChainingEnabled,
      int shardCount)
      throws IOException {
    byte[] jarContent = Files.readAllBytes(jar);
    var recording =
        new RecordingParameters(parameters, (_, path) -> Files.readAllBytes(Path.of(path)));
    var graph = new StageGraph(definePipeline(jar, pipelineName, recording), isChainingEnabled);
    recording.requireAllRead();
    var fileHashes = new TreeMap<String, String>();
    for (var file : recording.getReadFiles().entrySet()) {
      fileHashes.put(file.getKey(), putContent(store, file.getValue()));
    }
    return new Deployment(
        pipelineName,
        putContent(store, jarContent),
        new TreeMap<>(parameters),
        fileHashes,
        isChainingEnabled,
        Topology.of(graph, shardCount).describeChains());
  }

  /**
   * Downloads the jar into {@code scratchDirectory}, and defines the pipeline {@code instanceCount}
   * times. Each instance has a class loader of its own, so they share not even static fields.
   */
  public static List<Topology> load(
      ObjectStore store, Deployment deployment, Path scratchDirectory, int instanceCount)
      throws IOException {
    Path jar = Files.createDirectories(scratchDirectory).resolve(deployment.jarHash() + ".jar");
    byte[] jarContent = getContent(store, deployment.jarHash());
    Files.deleteIfExists(jar); // An earlier class loader may still have the file open.
    Files.write(jar, jarContent);
    var topologies = new ArrayList<Topology>();
    while (topologies.size() < instanceCount) {
      topologies.add(createTopology(store, deployment, jar));
    }
    return topologies;
  }

  private static Topology createTopology(ObjectStore store, Deployment deployment, Path jar)
      throws IOException {
    var parameters =
        new RecordingParameters(
            deployment.parameters(),
            (name, _) ->
                getContent(store, Objects.requireNonNull(deployment.fileHashes().get(name), name)));
    var topology =
        new Topology(
            new StageGraph(
                definePipeline(jar, deployment.pipelineName(), parameters),
                deployment.isChainingEnabled()),
            deployment.chains().stream().map(Deployment.ChainDescriptor::shardCount).toList());
    if (topology.graph().getChains().size() != deployment.chains().size()
        || !topology.describeChains().equals(deployment.chains())) {
      throw new IllegalStateException(
          "pipeline '"
              + deployment.pipelineName()
              + "' defined other stages here than at its deployment");
    }
    return topology;
  }

  private static Pipeline definePipeline(Path jar, String pipelineName, Parameters parameters)
      throws IOException {
    // Never closed: the pipeline's classes load lazily for as long as the process runs.
    var classLoader =
        new URLClassLoader(new URL[] {jar.toUri().toURL()}, Pipeline.class.getClassLoader());
    var availableNames = new ArrayList<String>();
    for (PipelineDefinition definition :
        ServiceLoader.load(PipelineDefinition.class, classLoader)) {
      if (definition.getName().equals(pipelineName)) {
        var pipeline = new Pipeline();
        definition.define(pipeline, parameters);
        pipeline.validate();
        return pipeline;
      }
      availableNames.add(definition.getName());
    }
    throw new IllegalArgumentException(
        jar
            + " has no pipeline '"
            + pipelineName
            + "'; its META-INF/services/"
            + PipelineDefinition.class.getName()
            + " lists "
            + availableNames);
  }

  private static String putContent(ObjectStore store, byte[] content) throws IOException {
    String hash = computeHash(content);
    store.put(CONTENT_PREFIX + hash, content);
    return hash;
  }

  private static byte[] getContent(ObjectStore store, String hash) throws IOException {
    byte[] content = store.get(CONTENT_PREFIX + hash);
    if (!computeHash(content).equals(hash)) {
      throw new IOException("object " + CONTENT_PREFIX + hash + " does not match its hash");
    }
    return content;
  }

  private static String computeHash(byte[] content) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }
}
