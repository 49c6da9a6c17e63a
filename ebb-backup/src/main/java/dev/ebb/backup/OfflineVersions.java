package dev.ebb.backup;

import dev.ebb.api.Stage;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A backup's version of the pipeline, and the earlier ones that have sent its handoffs. With event
 * time, a record whose key has changed keeps the key that its sender's code selects.
 */
final class OfflineVersions {
  private static final Logger LOG = LoggerFactory.getLogger(OfflineVersions.class);

  @FunctionalInterface
  interface Loader {
    Topology loadTopology(int version) throws IOException, ExecutionException;
  }

  private final Topology current;
  private final Loader loader;
  private final Set<Integer> requestedVersions = new HashSet<>();
  private final Map<Integer, Topology> sendersByVersion = new HashMap<>();

  OfflineVersions(Topology current, Loader loader) {
    this.current = current;
    this.loader = loader;
  }

  Topology getCurrent() {
    return current;
  }

  /** Returns null unless {@link #loadSenders} has loaded {@code version}. */
  @Nullable Topology findSender(int version) {
    return sendersByVersion.get(version);
  }

  /** Like a worker, it continues without a version whose code no longer loads. */
  void loadSenders(Block block) throws IOException {
    for (Input input : block.inputs()) {
      if (input instanceof Input.Slice slice
          && slice.version() < current.getVersion()
          && requestedVersions.add(slice.version())
          && current.graph().getStages().stream().anyMatch(Stage::usesEventTime)) {
        try {
          sendersByVersion.put(slice.version(), loader.loadTopology(slice.version()));
        } catch (ExecutionException e) {
          LOG.warn(
              "Cannot load version {}; its records in flight get the keys of version {}: {}",
              slice.version(),
              current.getVersion(),
              e.getMessage());
        }
      }
    }
  }
}
