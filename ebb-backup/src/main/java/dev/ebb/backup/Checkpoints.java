package dev.ebb.backup;

import dev.ebb.cluster.TaskId;
import dev.ebb.state.RunFile;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.ownership.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** One manifest of each task. */
record Checkpoints(SortedMap<TaskId, Manifest> manifests) {
  Manifest getManifest(TaskId task) {
    return Objects.requireNonNull(manifests.get(task));
  }

  List<RunFile> listRuns() {
    return manifests.values().stream().flatMap(manifest -> manifest.runs().stream()).toList();
  }

  long getSizeBytes() {
    return listRuns().stream().mapToLong(RunFile::sizeBytes).sum();
  }

  void verifyConsistency() throws IOException {
    var _ = listSlicesInFlight();
  }

  /** Returns the slices between the tasks, and throws unless the manifests are a consistent cut. */
  List<Input.Slice> listSlicesInFlight() throws IOException {
    var snapshots = new TreeMap<TaskId, TaskSnapshot>();
    manifests.forEach((task, manifest) -> snapshots.put(task, manifest.snapshot()));
    try {
      return ConsistentCut.listSlicesInFlight(snapshots);
    } catch (IllegalArgumentException e) {
      throw new IOException("the checkpoints are inconsistent: " + e.getMessage(), e);
    }
  }

  /** Returns the highest end offset of any output partition. */
  long findMaxEndOffset() {
    return manifests.values().stream()
        .flatMap(manifest -> manifest.snapshot().outputs().stream())
        .mapToLong(TaskSnapshot.OutputPosition::endOffset)
        .max()
        .orElse(0);
  }
}
