package dev.ebb.cli.node;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.cluster.system.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the leader's list of coordinators in a data directory, so that the node restarts after a
 * change of the coordinators even if its {@code --coordinators} is out of date.
 */
final class CoordinatorsFile {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorsFile.class);
  private static final ObjectFormat<Content> FORMAT =
      new ObjectFormat<>("the list of coordinators", 1, Content.class);

  private record Content(Map<NodeId, Address> configured, Map<NodeId, Address> current) {}

  private final Path file;
  private final NodeId self;
  private final SortedMap<NodeId, Address> configured;
  private final Executor writeExecutor;
  private boolean isOptionAccepted;

  /** {@code writeExecutor} must run its tasks in order. */
  CoordinatorsFile(
      Path dataDirectory,
      NodeId self,
      SortedMap<NodeId, Address> configured,
      Executor writeExecutor) {
    file = dataDirectory.resolve("coordinators");
    this.self = self;
    this.configured = configured;
    this.writeExecutor = writeExecutor;
  }

  CoordinatorList loadList() {
    Content stored = readContent();
    isOptionAccepted = stored.configured().equals(configured);
    return new CoordinatorList(
        configured,
        isOptionAccepted ? stored.current() : configured,
        stored.current(),
        this::storeList);
  }

  private Content readContent() {
    try {
      if (Files.exists(file)) {
        return FORMAT.decode(Files.readAllBytes(file));
      }
    } catch (IOException failure) {
      LOG.warn("Using only --coordinators, since {} is unreadable: {}", file, failure.toString());
    }
    return new Content(Map.of(), Map.of());
  }

  private void storeList(SortedMap<NodeId, Address> current) {
    if (!current.keySet().equals(configured.keySet())) {
      if (!isOptionAccepted && configured.containsKey(self) && current.containsKey(self)) {
        throw new ConfigurationException(
            "--coordinators is %s, but the cluster's coordinators are %s; only 'ebb coordinators' changes them"
                .formatted(formatOption(configured), formatOption(current)));
      }
      LOG.info("The coordinators are now {}", formatOption(current));
    }
    isOptionAccepted = true;
    byte[] content = FORMAT.encode(new Content(configured, current));
    writeExecutor.execute(() -> writeContent(content));
  }

  private void writeContent(byte[] content) {
    try {
      FileOperations.writeAtomically(file, content);
    } catch (IOException failure) {
      LOG.warn("Cannot write {}: {}", file, failure.toString());
    }
  }

  private static String formatOption(Map<NodeId, Address> addresses) {
    return addresses.entrySet().stream()
        .map(entry -> entry.getKey().value() + "=" + entry.getValue())
        .collect(Collectors.joining(","));
  }
}
