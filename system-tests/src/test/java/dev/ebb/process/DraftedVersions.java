package dev.ebb.process;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.deploy.ContentStore;
import dev.ebb.deploy.PipelineSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs the checks of {@code ebb deploy} on successive versions of class Demo, without a cluster.
 */
final class DraftedVersions {
  private final Path directory;
  private final Map<String, byte[]> contents = new HashMap<>();
  private @Nullable Deployment current;

  DraftedVersions(Path directory) {
    this.directory = directory;
  }

  /** Makes {@code source} the current version, and returns its changes with their severities. */
  List<String> deploySource(String source) throws IOException {
    String name = "demo-" + (current == null ? 0 : current.getVersion());
    PipelineJars.buildJar(directory.resolve(name), "Demo", source);
    var pipeline = new PipelineSource(directory.resolve(name + ".jar"), "demo", Map.of(), true);
    PipelineSource.Draft draft =
        current == null
            ? pipeline.draftFirstVersion(ShardCounts.of(2))
            : pipeline.draftNextVersion(current, contents::get);
    draft.contents().forEach(content -> contents.put(ContentStore.computeHash(content), content));
    current = draft.deployment();
    return draft.changes().stream()
        .map(change -> change.severity() + " " + change.description())
        .toList();
  }
}
