package dev.ebb.deploy;

import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.system.FileOperations;
import dev.ebb.runtime.graph.ClassLoaderScope;
import dev.ebb.runtime.graph.RecordingParameters;
import dev.ebb.runtime.graph.Topology;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;

/**
 * Loads pipelines from their jars. Each instance has a class loader of its own, so they share not
 * even static fields.
 */
public final class JarLoader implements LoadedPipeline.Loader {
  private final ContentStore store;
  private final Path scratchDirectory;
  private final int instanceCount;

  /** Deletes the files that an earlier process has left in {@code scratchDirectory}. */
  public JarLoader(ObjectStore store, Path scratchDirectory, int instanceCount) throws IOException {
    this.store = new ContentStore(store);
    this.scratchDirectory = FileOperations.createPrivateDirectory(scratchDirectory);
    this.instanceCount = instanceCount;
    try (var jars = Files.newDirectoryStream(scratchDirectory, "*.{jar,parameter}")) {
      for (Path jar : jars) {
        Files.delete(jar);
      }
    }
  }

  /**
   * Returns the type of the class loaders of running pipelines, by which a profile knows their
   * code.
   */
  public static Class<? extends ClassLoader> getClassLoaderType() {
    return RewritingClassLoader.class;
  }

  @Override
  public LoadedPipeline loadPipeline(Deployment deployment) throws IOException {
    Path jar =
        Files.createTempFile(scratchDirectory, "version-" + deployment.getVersion() + "-", ".jar");
    var classLoaders = new ArrayList<URLClassLoader>();
    var files = new HashMap<String, Path>();
    Closeable resources =
        () -> {
          for (URLClassLoader classLoader : classLoaders) {
            classLoader.close();
          }
          Files.deleteIfExists(jar);
          for (Path file : files.values()) {
            Files.deleteIfExists(file);
          }
        };
    try {
      Files.write(jar, store.getContent(deployment.jarHash()));
      // Read here, so that a failure of the store is not taken for one of the pipeline's code.
      // They wait on disk, so that the heap holds only the instances' copies.
      for (var file : deployment.fileHashes().entrySet()) {
        Path path = Files.createTempFile(scratchDirectory, "file-", ".parameter");
        files.put(file.getKey(), path);
        Files.write(path, store.getContent(file.getValue()));
      }
      var topologies = new ArrayList<Topology>();
      while (topologies.size() < instanceCount) {
        classLoaders.add(new RewritingClassLoader(jar, LoopChecks::insertChecks));
        var parameters =
            new RecordingParameters(
                deployment.parameters(),
                (name, _) -> {
                  Path file = Objects.requireNonNull(files.get(name), name);
                  int sizeBytes = Math.toIntExact(Files.size(file));
                  HeapGuard.CURRENT_PROCESS.requireSpace(name, sizeBytes, instanceCount);
                  // Files.readAllBytes would keep a direct buffer of the same size.
                  try (var input = new FileInputStream(file.toFile())) {
                    return input.readAllBytes();
                  }
                });
        try (var _ = new ClassLoaderScope(classLoaders.getLast())) {
          topologies.add(
              Topology.of(
                  deployment
                      .layout()
                      .callInForm(
                          deployment.getVersion(),
                          () ->
                              definePipeline(
                                  classLoaders.getLast(), deployment.pipelineName(), parameters)),
                  deployment));
        }
      }
      return new LoadedPipeline(List.copyOf(topologies), resources);
    } catch (IOException | RuntimeException | Error e) {
      resources.close();
      throw e;
    }
  }

  static Pipeline definePipeline(
      ClassLoader classLoader, String pipelineName, Parameters parameters) {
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
        "%s has no pipeline '%s'; its META-INF/services/%s lists %s"
            .formatted(
                classLoader.getName(),
                pipelineName,
                PipelineDefinition.class.getName(),
                availableNames));
  }
}
