package dev.ebb.cli.options;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.deploy.PipelineSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What one version of a pipeline consists of. */
public final class CodeOptions {
  @Option(
      names = "--pipeline",
      paramLabel = "NAME",
      description = "A pipeline in --jar, or one in the checkout's examples directory.")
  private @Nullable String pipelineName;

  @Option(names = "--jar", paramLabel = "FILE", description = "The jar that has the pipeline.")
  private @Nullable Path jar;

  @Option(
      names = "--param",
      paramLabel = "KEY=VALUE",
      description = "A parameter of the pipeline. May be repeated.")
  private Map<String, String> parameters = new TreeMap<>();

  @Option(
      names = "--stage-shards",
      paramLabel = "STAGE=N",
      split = ",",
      description = "Shards of the later chain that has this stage, fixed when it is created.")
  private Map<String, Integer> shardCountsByStage = new TreeMap<>();

  /** Runs a pipeline's definition. */
  @FunctionalInterface
  interface Drafter {
    PipelineSource.Draft createDraft(PipelineSource source) throws IOException;
  }

  public PipelineSource.Draft draftNextVersion(
      Deployment current, PipelineSource.ContentReader reader) throws IOException {
    return createDraft(
        current.isChainingEnabled(),
        source -> source.draftNextVersion(current, reader, shardCountsByStage));
  }

  Map<String, Integer> getShardCountsByStage() {
    return shardCountsByStage;
  }

  boolean isEmpty() {
    return pipelineName == null && jar == null && parameters.isEmpty();
  }

  PipelineSource.Draft createDraft(boolean isChainingEnabled, Drafter drafter) throws IOException {
    if (pipelineName == null) {
      throw new ConfigurationException("--pipeline is required");
    }
    var source =
        new PipelineSource(findJar(pipelineName), pipelineName, parameters, isChainingEnabled);
    try {
      return drafter.createDraft(source);
    } catch (RuntimeException | LinkageError | ServiceConfigurationError failure) {
      throw new ConfigurationException(
          "cannot deploy pipeline '" + pipelineName + "': " + describeFailure(failure), failure);
    }
  }

  /**
   * Any failure but a rejected argument comes from the pipeline's code, so its location matters.
   */
  private static String describeFailure(Throwable failure) {
    if (failure instanceof IllegalArgumentException || failure instanceof UncheckedIOException) {
      return String.valueOf(failure.getMessage());
    }
    return failure.getCause() != null
        ? failure + ", caused by " + describeFailure(failure.getCause())
        : failure
            + Arrays.stream(failure.getStackTrace())
                .findFirst()
                .map(frame -> " in " + frame.getFileName() + ":" + frame.getLineNumber())
                .orElse("");
  }

  private Path findJar(String name) {
    if (jar != null) {
      if (!Files.isRegularFile(jar)) {
        throw new ConfigurationException("--jar " + jar + " is not a file");
      }
      return jar;
    }
    Path example =
        Path.of(System.getProperty("ebb.home", "."), "examples", name, "target", name + ".jar");
    if (!Files.isRegularFile(example)) {
      throw new ConfigurationException(
          "pipeline '" + name + "' needs --jar, since there is no example at " + example);
    }
    return example;
  }
}
