package dev.ebb.testkit;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.deploy.ContentStore;
import dev.ebb.deploy.JarLoader;
import dev.ebb.deploy.LoadedPipeline;
import dev.ebb.deploy.PipelineSource;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.schema.Change;
import dev.ebb.state.objects.DirectoryObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The versions of a pipeline with one shard, drafted and loaded from jars as in a deploy. */
final class LoadedVersions implements AutoCloseable {
  private final DirectoryObjectStore store;
  private final JarLoader loader;
  private final List<LoadedPipeline> pipelines = new ArrayList<>();
  private Deployment current;

  LoadedVersions(Path directory, PipelineSource source) throws IOException {
    store = new DirectoryObjectStore(Files.createTempDirectory(directory, "store"));
    store.initialize();
    loader = new JarLoader(store, Files.createTempDirectory(directory, "jars"), 1);
    loadDraft(source.draftFirstVersion(ShardCounts.of(1)));
  }

  /** Returns "refused", the flag that {@code changes} need, or "ok". */
  static String describeResult(List<Change> changes) {
    List<Change.Severity> severities = changes.stream().map(Change::severity).toList();
    if (severities.contains(Change.Severity.INCOMPATIBLE)) {
      return "refused";
    }
    if (severities.contains(Change.Severity.REKEYING)) {
      return "key-change";
    }
    return severities.contains(Change.Severity.LOSSY) ? "loss" : "ok";
  }

  PipelineSource.Draft draftVersion(PipelineSource source) throws IOException {
    return source.draftNextVersion(current, new ContentStore(store)::getContent);
  }

  Topology loadDraft(PipelineSource.Draft draft) throws IOException {
    current = draft.storeContents(store);
    pipelines.add(loader.loadPipeline(current));
    return getTopology(pipelines.size());
  }

  Topology getTopology(int version) {
    return pipelines.get(version - 1).topologies().getFirst();
  }

  @Override
  public void close() throws IOException {
    for (LoadedPipeline loaded : pipelines) {
      loaded.resources().close();
    }
  }
}
