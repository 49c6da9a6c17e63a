package dev.ebb.cli.options;

import dev.ebb.cli.sql.SqlDeployments;
import dev.ebb.cli.sql.SqlScript;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.deploy.PipelineSource;
import dev.ebb.deploy.SqlCompiler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.TreeMap;
import java.util.stream.Stream;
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
      names = "--sql",
      paramLabel = "FILE",
      description = "A SQL script, instead of --pipeline and --jar.")
  private @Nullable Path sqlFile;

  /** The plan of that script, which {@code ebb local} has compiled once for all its nodes. */
  @Option(names = "--sql-plan", hidden = true)
  private @Nullable Path planFile;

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
    Drafter drafter = source -> source.draftNextVersion(current, reader, shardCountsByStage);
    Optional<SqlScript> script = readScript();
    if (script.isEmpty()) {
      return createDraft(current.isChainingEnabled(), drafter);
    }
    SqlCompiler.Result compiled =
        script
            .get()
            .compilePlan(SqlDeployments.findPlan(current, reader), current.getVersion() + 1);
    PipelineSource.Draft draft =
        draftScript(script.get(), compiled.plan(), current.isChainingEnabled(), drafter);
    return new PipelineSource.Draft(
        draft.deployment(),
        draft.contents(),
        Stream.concat(compiled.changes().stream(), draft.changes().stream()).toList());
  }

  Optional<SqlScript> readScript() throws IOException {
    if (sqlFile == null) {
      return Optional.empty();
    }
    if (pipelineName != null || jar != null || !parameters.isEmpty()) {
      throw new ConfigurationException("--sql excludes --pipeline, --jar and --param");
    }
    return Optional.of(SqlScript.readFile(sqlFile));
  }

  Map<String, Integer> getShardCountsByStage() {
    return shardCountsByStage;
  }

  boolean hasJar() {
    return jar != null;
  }

  boolean isEmpty() {
    return pipelineName == null && jar == null && parameters.isEmpty() && sqlFile == null;
  }

  PipelineSource.Draft createDraft(boolean isChainingEnabled, Drafter drafter) throws IOException {
    Optional<SqlScript> script = readScript();
    if (script.isPresent()) {
      byte[] plan =
          planFile != null ? Files.readAllBytes(planFile) : script.get().compileFirstPlan();
      return draftScript(script.get(), plan, isChainingEnabled, drafter);
    }
    if (pipelineName == null) {
      throw new ConfigurationException("--pipeline or --sql is required");
    }
    return runDrafter(
        drafter,
        new PipelineSource(findJar(pipelineName), pipelineName, parameters, isChainingEnabled));
  }

  private static PipelineSource.Draft draftScript(
      SqlScript script, byte[] plan, boolean isChainingEnabled, Drafter drafter)
      throws IOException {
    Path file = Files.createTempFile("ebb-plan-", ".json");
    try {
      Files.write(file, plan);
      return runDrafter(drafter, SqlDeployments.createSource(script, file, isChainingEnabled));
    } finally {
      Files.delete(file);
    }
  }

  private static PipelineSource.Draft runDrafter(Drafter drafter, PipelineSource source)
      throws IOException {
    try {
      return drafter.createDraft(source);
    } catch (RuntimeException | LinkageError | ServiceConfigurationError failure) {
      throw new ConfigurationException(
          "cannot deploy pipeline '" + source.pipelineName() + "': " + describeFailure(failure),
          failure);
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
