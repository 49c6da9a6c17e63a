package dev.ebb.cluster.control;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.MetadataDelta;
import dev.ebb.cluster.metadata.Ownership;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tracks the metadata that a node has seen, but that may exist only on the coordinators so far. */
final class UploadTracker {
  private final NavigableMap<Long, CompletableFuture<Void>> uploadsByVersion = new TreeMap<>();
  private final Map<TaskId, Ownership> unloggedRecords = new TreeMap<>();
  private long version;
  private long uploadedVersion;
  private int loggedDeploymentVersion;

  void addRecords(ControlMessage.Update update) {
    version = update.position().version();
    update.ownRecords().forEach(record -> unloggedRecords.put(record.task(), record));
  }

  /** Not for a fenced node: what it has seen may have been lost, and is then never uploaded. */
  void confirmUpload(ControlMessage.Update update) {
    uploadedVersion = update.uploadedVersion();
    while (!uploadsByVersion.isEmpty() && uploadsByVersion.firstKey() <= uploadedVersion) {
      uploadsByVersion.pollFirstEntry().getValue().complete(null);
    }
  }

  CompletableFuture<Void> awaitUpload() {
    return version <= uploadedVersion
        ? CompletableFuture.completedFuture(null)
        : uploadsByVersion.computeIfAbsent(version, _ -> new CompletableFuture<>());
  }

  @Nullable MetadataDelta takeDelta(Deployment deployment) {
    boolean isDeploymentLogged = deployment.getVersion() == loggedDeploymentVersion;
    if (isDeploymentLogged && unloggedRecords.isEmpty()) {
      return null;
    }
    var delta =
        new MetadataDelta(
            version, isDeploymentLogged ? null : deployment, List.copyOf(unloggedRecords.values()));
    loggedDeploymentVersion = deployment.getVersion();
    unloggedRecords.clear();
    return delta;
  }
}
