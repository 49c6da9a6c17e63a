package dev.ebb.deploy;

import dev.ebb.api.Pipeline;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.deploy.compat.FormatComparison;
import dev.ebb.deploy.compat.LegacySamples;
import dev.ebb.runtime.graph.ClassLoaderScope;
import dev.ebb.runtime.graph.LayoutBuilder;
import dev.ebb.runtime.graph.RecordingParameters;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.ProbeValues;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.ServiceConfigurationError;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the code of the current version tells a deploy, beyond its stored layout.
 *
 * @param layout the base of the next version's layout
 * @param formatCheck compares the next version's formats with this one's
 * @param selectorCheck does the same for their key selectors
 */
record Predecessor(
    Layout layout,
    Function<Topology, FormatComparison.Result> formatCheck,
    Function<Topology, List<Change>> selectorCheck) {
  /** What precedes version 1. */
  static final Predecessor NONE =
      new Predecessor(Layout.EMPTY, _ -> FormatComparison.Result.EMPTY, _ -> List.of());

  /** Runs the jar of {@code current}. If that fails, only the stored layout is known. */
  static Predecessor inspectVersion(
      Deployment current, PipelineSource.ContentReader reader, Set<Object> nextConstants)
      throws IOException {
    try {
      LegacySamples samples = writeLegacySamples(current, reader);
      return runVersion(
          current,
          reader,
          (topology, jar) -> {
            Set<Object> constants = SelectorComparison.listConstants(jar, current.parameters());
            constants.addAll(nextConstants);
            Function<Topology, List<Change>> sampleCheck =
                samples == null ? _ -> List.of() : samples.createCheck(topology);
            return topology.callInForm(
                () -> inspectTopology(topology, new ProbeValues(constants), sampleCheck));
          });
    } catch (ExecutionException e) {
      return describeUnloadable(current, Objects.requireNonNull(e.getCause()));
    }
  }

  @FunctionalInterface
  private interface Inspector<T> {
    T inspect(Topology topology, Path jar) throws IOException;
  }

  /** Returns those of the last version with the legacy form, or null if there is none. */
  private static @Nullable LegacySamples writeLegacySamples(
      Deployment current, PipelineSource.ContentReader reader) throws IOException {
    if (!current.layout().hasLegacyHistory()) {
      return null;
    }
    Deployment writer = current;
    while (!writer.hasLegacyForm()) {
      writer =
          Deployment.CODEC.fromByteArray(
              reader.getContent(Objects.requireNonNull(writer.previousHash())));
    }
    try {
      return runVersion(writer, reader, (topology, _) -> new LegacySamples(topology));
    } catch (ExecutionException _) {
      return new LegacySamples(/* writer= */ null);
    }
  }

  /** Throws {@link ExecutionException} if the version's code fails. */
  private static <T> T runVersion(
      Deployment current, PipelineSource.ContentReader reader, Inspector<T> inspector)
      throws IOException, ExecutionException {
    var files = new HashMap<String, byte[]>();
    for (var file : current.fileHashes().entrySet()) {
      files.put(file.getKey(), reader.getContent(file.getValue()));
    }
    var parameters =
        new RecordingParameters(
            current.parameters(),
            (name, _) -> Objects.requireNonNull(files.get(name), name).clone());
    Path jar = Files.createTempFile("ebb-version-" + current.getVersion() + "-", ".jar");
    try {
      Files.write(jar, reader.getContent(current.jarHash()));
      try (var classLoader = new InspectionClassLoader(jar);
          var _ = new ClassLoaderScope(classLoader)) {
        Pipeline pipeline =
            current
                .layout()
                .callInForm(
                    current.getVersion(),
                    () ->
                        JarLoader.definePipeline(classLoader, current.pipelineName(), parameters));
        return inspector.inspect(Topology.of(pipeline, current), jar);
      } catch (RuntimeException
          | LinkageError
          | ServiceConfigurationError
          | AssertionError
          | StackOverflowError e) {
        throw new ExecutionException(e);
      }
    } finally {
      Files.delete(jar);
    }
  }

  private static Predecessor inspectTopology(
      Topology topology, ProbeValues probeValues, Function<Topology, List<Change>> sampleCheck) {
    FormatComparison formats = describeFormats(topology);
    var selectors = new SelectorComparison(topology, probeValues);
    var declarations = new DeclarationComparison(topology);
    return new Predecessor(
        new LayoutBuilder(topology.graph(), topology.layout()).addMissingStates(),
        next ->
            describeFormats(next)
                .compareWith(formats)
                .addChanges(sampleCheck.apply(next))
                .addChanges(declarations.listChanges(next)),
        next -> next.callInForm(() -> selectors.listChanges(next)));
  }

  /**
   * A value keeps the legacy form until it is written again, so all later versions must read it.
   */
  private static FormatComparison describeFormats(Topology topology) {
    return topology.layout().hasLegacyHistory()
        ? LegacyForm.call(() -> new FormatComparison(topology))
        : FormatComparison.EMPTY;
  }

  private static Predecessor describeUnloadable(Deployment current, Throwable failure) {
    var unknown =
        new Change(
            Change.Severity.REKEYING,
            "version %d cannot be loaded here, so its JSON keys and fields cannot be compared: %s"
                .formatted(current.getVersion(), failure));
    return new Predecessor(
        current.layout(),
        next ->
            describeFormats(next).isEmpty()
                ? FormatComparison.Result.EMPTY
                : new FormatComparison.Result(List.of(unknown), List.of()),
        _ -> List.of());
  }
}
