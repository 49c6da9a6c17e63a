package dev.ebb.deploy;

import dev.ebb.api.Pipeline;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.deploy.compat.FormUpgrade;
import dev.ebb.deploy.compat.FormatComparison;
import dev.ebb.runtime.graph.ClassLoaderScope;
import dev.ebb.runtime.graph.CodecValidator;
import dev.ebb.runtime.graph.RecordingParameters;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.ClassCatalog;
import dev.ebb.runtime.schema.RestoredFields;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline as its author gives it: a jar on this machine, and parameters that may name files
 * here.
 */
public record PipelineSource(
    Path jar, String pipelineName, Map<String, String> parameters, boolean isChainingEnabled) {
  /**
   * A deployment, and the contents that must be in the {@link ContentStore} before it is proposed.
   *
   * @param changes what it means for the data of the previous version
   */
  public record Draft(Deployment deployment, List<byte[]> contents, List<Change> changes) {
    public Draft {
      int sizeBytes = Deployment.CODEC.toByteArray(deployment).length;
      if (sizeBytes > Deployment.MAX_BYTES) {
        throw new IllegalArgumentException(
            "its parameters and schemas take %d bytes, but may take %d; give large values as files"
                .formatted(sizeBytes, Deployment.MAX_BYTES));
      }
    }

    public Deployment storeContents(ObjectStore store) throws IOException {
      for (byte[] content : contents) {
        new ContentStore(store).putContent(content);
      }
      return deployment;
    }
  }

  /** Reads from the cluster's {@link ContentStore}. */
  @FunctionalInterface
  public interface ContentReader {
    byte[] getContent(String hash) throws IOException;
  }

  private record Definition(
      Deployment deployment,
      List<byte[]> contents,
      FormUpgrade upgrade,
      FormatComparison.Result formats,
      List<Change> selectorChanges) {}

  /** Checks the pipeline by defining it, and describes it as version 1 of a new cluster. */
  public Draft draftFirstVersion(ShardCounts counts) throws IOException {
    return draftFirstVersion(counts, /* isNew= */ true);
  }

  /** Unless {@code isNew}, it skips the checks that an earlier release may not have applied. */
  public Draft draftFirstVersion(ShardCounts counts, boolean isNew) throws IOException {
    Definition definition = defineVersion(null, counts, Predecessor.NONE, isNew);
    return new Draft(definition.deployment, definition.contents, List.of());
  }

  /** Checks the pipeline by defining it, and describes it as the successor of {@code current}. */
  public Draft draftNextVersion(Deployment current, ContentReader reader) throws IOException {
    return draftNextVersion(current, reader, Map.of());
  }

  /** The same, with the shard counts of the new chains that have the named stages. */
  public Draft draftNextVersion(
      Deployment current, ContentReader reader, Map<String, Integer> shardCountsByStage)
      throws IOException {
    ShardCounts counts = current.layout().getShardCounts().withCountsByStage(shardCountsByStage);
    Predecessor predecessor =
        Predecessor.inspectVersion(
            current, reader, SelectorComparison.listConstants(jar, parameters));
    Definition definition = defineVersion(current, counts, predecessor, /* isNew= */ true);
    Layout layout = definition.deployment.layout();
    ClassCatalog catalog =
        readCatalog(current, reader)
            .addVersion(
                layout.version(),
                ClassScanner.scanJar(Files.readAllBytes(jar)),
                definition.formats.successions());
    var contents = new ArrayList<>(definition.contents);
    String catalogHash = addContent(contents, ClassCatalog.CODEC.toByteArray(catalog));
    var changes =
        new ArrayList<>(
            LayoutComparison.listChanges(
                definition.upgrade.comparedPrevious(), definition.upgrade.comparedNext()));
    changes.addAll(definition.upgrade.changes());
    changes.addAll(definition.formats.changes());
    changes.addAll(
        UntypedKeyComparison.listChanges(
            UntypedKeyComparison.listKeySchemas(definition.upgrade.comparedPrevious()),
            reader.getContent(current.jarHash()),
            Files.readAllBytes(jar)));
    if (changes.stream()
        .map(Change::severity)
        .noneMatch(Set.of(Change.Severity.INCOMPATIBLE, Change.Severity.REKEYING)::contains)) {
      changes.addAll(definition.selectorChanges);
    }
    catalog.ambiguousFields().forEach(text -> changes.add(new Change(Change.Severity.LOSSY, text)));
    return new Draft(
        definition.deployment.withLayout(RestoredFields.addCatalog(layout, catalog, catalogHash)),
        contents,
        changes.stream().distinct().toList());
  }

  private Definition defineVersion(
      @Nullable Deployment previous, ShardCounts counts, Predecessor predecessor, boolean isNew)
      throws IOException {
    var contents = new ArrayList<byte[]>();
    String jarHash = addContent(contents, Files.readAllBytes(jar));
    String previousHash =
        previous == null ? null : addContent(contents, Deployment.CODEC.toByteArray(previous));
    var files = new TreeMap<String, byte[]>();
    var recording =
        new RecordingParameters(
            parameters,
            (name, path) -> {
              if (!files.containsKey(name)) {
                files.put(name, Files.readAllBytes(Path.of(path)));
              }
              return files.get(name).clone();
            });
    FormUpgrade upgrade;
    FormatComparison.Result formats;
    List<Change> selectorChanges;
    try (var classLoader = new InspectionClassLoader(jar);
        var _ = new ClassLoaderScope(classLoader)) {
      Pipeline pipeline = JarLoader.definePipeline(classLoader, pipelineName, recording);
      Layout stored = predecessor.layout();
      Layout base =
          previous == null
              ? stored
              : stored.withCodecRules(
                  stored.codecRules().selectSuccessor(stored.storesRecordMaps()));
      if (isNew) {
        CodecValidator.validateStages(pipeline.getStages());
      }
      Topology topology =
          base.callInForm(
              base.version(),
              () ->
                  Topology.createSuccessor(pipeline.getStages(), isChainingEnabled, base, counts));
      upgrade = FormUpgrade.describe(base, topology);
      formats = predecessor.formatCheck().apply(topology);
      selectorChanges = predecessor.selectorCheck().apply(topology);
    }
    recording.requireAllRead();
    var fileHashes = new TreeMap<String, String>();
    files.forEach((name, content) -> fileHashes.put(name, addContent(contents, content)));
    return new Definition(
        new Deployment(
            pipelineName,
            jarHash,
            new TreeMap<>(parameters),
            fileHashes,
            isChainingEnabled,
            previousHash,
            upgrade.stored()),
        contents,
        upgrade,
        formats,
        selectorChanges);
  }

  private static ClassCatalog readCatalog(Deployment deployment, ContentReader reader)
      throws IOException {
    String hash = deployment.layout().classHistory().catalogHash();
    if (hash != null) {
      return ClassCatalog.CODEC.fromByteArray(reader.getContent(hash));
    }
    ClassCatalog previous =
        deployment.previousHash() == null
            ? ClassCatalog.EMPTY
            : readCatalog(
                Deployment.CODEC.fromByteArray(reader.getContent(deployment.previousHash())),
                reader);
    // Release 0.1.0 has written the new values of a restored field under the old values' tag.
    return previous
        .addVersion(
            deployment.getVersion(), ClassScanner.scanJar(reader.getContent(deployment.jarHash())))
        .withoutRestoredFields();
  }

  private static String addContent(List<byte[]> contents, byte[] content) {
    contents.add(content);
    return ContentStore.computeHash(content);
  }
}
