package dev.ebb.backup;

import dev.ebb.api.Stage;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A backup's version of the pipeline, and the earlier ones, which it loads when needed. With event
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
  private final Map<Integer, Optional<Topology>> earlierVersions = new HashMap<>();

  OfflineVersions(Topology current, Loader loader) {
    this.current = current;
    this.loader = loader;
  }

  Topology getCurrent() {
    return current;
  }

  /** Returns null unless {@link #loadSenders} has loaded {@code version}. */
  @Nullable Topology findSender(int version) {
    return earlierVersions.getOrDefault(version, Optional.empty()).orElse(null);
  }

  /** Returns the versions that still load, the latest first. It loads each when it is reached. */
  Stream<Topology> streamVersions() {
    return Stream.iterate(current.getVersion(), version -> version > 0, version -> version - 1)
        .map(
            version ->
                version == current.getVersion() ? Optional.of(current) : loadVersion(version))
        .flatMap(Optional::stream);
  }

  void loadSenders(Block block) {
    for (Input input : block.inputs()) {
      if (input instanceof Input.Slice slice
          && slice.version() < current.getVersion()
          && current.graph().getStages().stream().anyMatch(Stage::usesEventTime)) {
        var _ = loadVersion(slice.version());
      }
    }
  }

  /** Like a worker, a restore continues without a version whose code no longer loads. */
  private Optional<Topology> loadVersion(int version) {
    return earlierVersions.computeIfAbsent(
        version,
        _ -> {
          try {
            return Optional.of(loader.loadTopology(version));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          } catch (ExecutionException e) {
            LOG.warn(
                "Cannot load version {}; its records in flight get the keys of version {}: {}",
                version,
                current.getVersion(),
                e.getMessage());
            return Optional.empty();
          }
        });
  }
}
