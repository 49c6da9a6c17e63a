package dev.ebb.simulated.cluster;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.history.MetadataStore;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.simulation.SimulatedObjectStore;
import dev.ebb.state.storage.Bundle;
import dev.ebb.worker.ownership.Manifest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Checks that all that an ownership record refers to exists, whether or not anyone reads it. */
final class MetadataChecker {
  static final Duration PERIOD = Duration.ofMillis(500);

  /** Finds the runs and bundles in a manifest without the decoder that is under test. */
  private static final Pattern REFERENCE =
      Pattern.compile("tasks/task-[-0-9]+/[-0-9]+\\.run|bundles/");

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

  /** A recovery of the metadata would start from this state. */
  void verifyUploadedState() {
    byte[] object = objectStore.inspectObject(MetadataStore.NAME);
    try {
      if (object != null) {
        verifyState(MetadataStore.decodeState(object));
      }
    } catch (IOException failure) {
      throw new AssertionError("the uploaded metadata is unreadable", failure);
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

  /** Requires that {@code manifest} has every name in {@code content}, in the same order. */
  static void verifyDecodedNames(byte[] content, Manifest manifest) {
    var names = new ArrayList<String>();
    manifest.runs().forEach(run -> names.addAll(List.of(run.name(), run.objectName())));
    manifest.workingSet().forEach(part -> names.add(part.name()));
    var text = new String(content, StandardCharsets.ISO_8859_1);
    int[] offsets = REFERENCE.matcher(text).results().mapToInt(MatchResult::start).toArray();
    require(
        offsets.length == names.size()
            && IntStream.range(0, offsets.length)
                .allMatch(index -> text.startsWith(names.get(index), offsets[index])),
        "a manifest has %s names, which differ from the decoded %s",
        offsets.length,
        names);
  }

  private static List<String> listObjects(byte[] object, ObjectRange location) {
    int start = Math.toIntExact(location.position());
    try {
      byte[] content = Arrays.copyOfRange(object, start, start + location.length());
      var manifest = Manifest.decode(content);
      verifyDecodedNames(content, manifest);
      var names = new ArrayList<>(List.of(location.name()));
      manifest.runs().forEach(run -> names.add(run.objectName()));
      manifest.workingSet().forEach(part -> names.add(part.name()));
      return names;
    } catch (IOException failure) {
      throw new AssertionError("the committed manifest " + location + " is unreadable", failure);
    }
  }
}
