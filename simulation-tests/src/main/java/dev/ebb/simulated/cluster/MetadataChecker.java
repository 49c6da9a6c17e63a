package dev.ebb.simulated.cluster;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.simulation.SimulatedObjectStore;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Checks that all that an ownership record refers to exists, whether or not anyone reads it. */
final class MetadataChecker {
  static final Duration PERIOD = Duration.ofMillis(500);

  /** Finds the runs in a manifest without the decoder that is under test. */
  private static final Pattern RUN_NAME = Pattern.compile("tasks/task-[-0-9]+/[-0-9]+\\.run");

  private final SimulatedObjectStore objectStore;
  private final Map<String, List<String>> runsByManifest = new HashMap<>();

  MetadataChecker(SimulatedObjectStore objectStore) {
    this.objectStore = objectStore;
  }

  void verifyState(ClusterState state) {
    for (Ownership record : state.getOwnerships().getRecords()) {
      if (record.checkpoint() != null) {
        verifyCheckpoint(record.checkpoint());
      }
      for (LogRange range : record.ranges()) {
        require(state.getLog(range.writer()) != null, "%s refers to a deleted log", record);
      }
    }
  }

  private void verifyCheckpoint(String manifestName) {
    byte[] manifest = objectStore.inspectObject(manifestName);
    if (manifest == null) {
      throw new AssertionError("the committed manifest " + manifestName + " does not exist");
    }
    for (String run : runsByManifest.computeIfAbsent(manifestName, _ -> listRuns(manifest))) {
      require(
          objectStore.inspectObject(run) != null,
          "run %s of the committed manifest %s does not exist",
          run,
          manifestName);
    }
  }

  private static List<String> listRuns(byte[] manifest) {
    return RUN_NAME
        .matcher(new String(manifest, StandardCharsets.ISO_8859_1))
        .results()
        .map(MatchResult::group)
        .toList();
  }
}
