package dev.ebb.worker.ownership;

import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.RunFile;
import dev.ebb.worker.format.TaskSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A checkpoint: the task's snapshot, and the runs that held its store at the same moment. */
public record Manifest(TaskSnapshot snapshot, List<RunFile> runs, List<ObjectRange> workingSet) {
  public static final Manifest EMPTY = new Manifest(TaskSnapshot.EMPTY, List.of());

  private static final ObjectFormat<Manifest> FORMAT =
      new ObjectFormat<>("the manifest", 6, Manifest.class);

  public Manifest(TaskSnapshot snapshot, List<RunFile> runs) {
    this(snapshot, runs, List.of());
  }

  /** Reads the manifest {@code name}, which is a range of a bundle or a whole object. It blocks. */
  public static byte[] readContent(ObjectStore store, String name) throws IOException {
    Optional<ObjectRange> range = ObjectRange.parseText(name);
    return range.isPresent() ? range.get().readContent(store) : store.get(name);
  }

  /** Returns the manifest for a store in which each run is an object, such as a backup. */
  public Manifest withoutBundles() {
    return new Manifest(
        snapshot, runs.stream().map(run -> run.withLocation(run.name(), 0)).toList());
  }

  /**
   * Returns how much of each bundle the checkpoint needs, if its manifest is at {@code location}.
   */
  Map<String, Long> sumBytesByBundle(ObjectRange location) {
    var byteCounts = new TreeMap<>(Map.of(location.name(), (long) location.length()));
    workingSet.forEach(part -> byteCounts.merge(part.name(), (long) part.length(), Long::sum));
    runs.stream()
        .filter(RunFile::isBundled)
        .forEach(run -> byteCounts.merge(run.objectName(), run.sizeBytes(), Long::sum));
    return byteCounts;
  }

  public byte[] encode() {
    return FORMAT.encode(this);
  }

  public static Manifest decode(byte[] content) throws IOException {
    return FORMAT.decode(content);
  }
}
