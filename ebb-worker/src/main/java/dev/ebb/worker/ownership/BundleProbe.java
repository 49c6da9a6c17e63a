package dev.ebb.worker.ownership;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.state.storage.Bundle;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a {@link BundleCollector} reads of other workers' bundles.
 *
 * @param records name the committed checkpoints to look up
 * @param isOrphan selects further bundles from a listing, or is null if none is needed
 */
record BundleProbe(List<Ownership> records, @Nullable Predicate<String> isOrphan) {
  private static final Logger LOG = LoggerFactory.getLogger(BundleProbe.class);

  record Result(List<BundleEntry> committedEntries, Map<String, List<BundleEntry>> orphans) {}

  /** Blocks, and omits the bundles that it cannot read. */
  Result readIndexes(ObjectStore store) throws IOException {
    var tasksByBundle = new TreeMap<String, Set<TaskId>>();
    for (Ownership record : records) {
      Optional.ofNullable(record.checkpoint())
          .flatMap(ObjectRange::parseText)
          .ifPresent(
              range ->
                  tasksByBundle
                      .computeIfAbsent(range.name(), _ -> new HashSet<>())
                      .add(record.task()));
    }
    var result = new Result(new ArrayList<>(), new TreeMap<>());
    tasksByBundle.forEach(
        (name, tasks) ->
            readIndex(store, name).stream()
                .filter(entry -> tasks.contains(entry.task()))
                .forEach(result.committedEntries::add));
    if (isOrphan != null) {
      store.listObjects(Bundle.PREFIX).stream()
          .filter(isOrphan)
          .forEach(name -> result.orphans.put(name, readIndex(store, name)));
      result.orphans.values().removeIf(List::isEmpty);
    }
    return result;
  }

  private static List<BundleEntry> readIndex(ObjectStore store, String name) {
    try {
      return BundleEntry.readIndex(store, name);
    } catch (NoSuchFileException _) {
      return List.of(); // It has been released meanwhile.
    } catch (IOException failure) {
      LOG.warn("Cannot read the index of {}: {}", name, failure.toString());
      return List.of();
    }
  }
}
