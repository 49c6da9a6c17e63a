package dev.ebb.simulated.cluster;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.simulation.SimulatedObjectStore;
import dev.ebb.state.storage.Bundle;
import dev.ebb.worker.ownership.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks that all that an ownership record refers to exists, whether or not anyone reads it. */
final class MetadataChecker {
  static final Duration PERIOD = Duration.ofMillis(500);

  private final SimulatedObjectStore objectStore;
  private final Map<String, List<String>> objectsByManifest = new HashMap<>();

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

  /** Returns whether the store has a bundle that no committed checkpoint refers to. */
  boolean hasUnusedBundle(ClusterState state) {
    var names = new HashSet<>(objectStore.inspectNames(Bundle.PREFIX));
    for (Ownership record : state.getOwnerships().getRecords()) {
      if (record.checkpoint() != null) {
        verifyCheckpoint(record.checkpoint()).forEach(names::remove);
      }
    }
    return !names.isEmpty();
  }

  /** Returns the names of the objects that the checkpoint consists of. */
  private List<String> verifyCheckpoint(String manifestName) {
    Optional<ObjectRange> range = ObjectRange.parseText(manifestName);
    byte[] object = objectStore.inspectObject(range.map(ObjectRange::name).orElse(manifestName));
    if (object == null) {
      throw new AssertionError("the committed manifest " + manifestName + " does not exist");
    }
    ObjectRange location = range.orElse(new ObjectRange(manifestName, 0, object.length));
    List<String> names =
        objectsByManifest.computeIfAbsent(manifestName, _ -> listObjects(object, location));
    for (String name : names) {
      require(
          objectStore.inspectObject(name) != null,
          "object %s of the committed manifest %s does not exist",
          name,
          manifestName);
    }
    return names;
  }

  private static List<String> listObjects(byte[] object, ObjectRange location) {
    int start = Math.toIntExact(location.position());
    try {
      var manifest = Manifest.decode(Arrays.copyOfRange(object, start, start + location.length()));
      var names = new ArrayList<>(List.of(location.name()));
      manifest.runs().forEach(run -> names.add(run.objectName()));
      manifest.workingSet().forEach(part -> names.add(part.name()));
      return names;
    } catch (IOException failure) {
      throw new AssertionError("the committed manifest " + location + " is unreadable", failure);
    }
  }
}
