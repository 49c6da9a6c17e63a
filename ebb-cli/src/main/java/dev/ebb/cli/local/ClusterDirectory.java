package dev.ebb.cli.local;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.DataMigration;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.cluster.system.FileOperations;
import dev.ebb.cluster.system.PortReservations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files of a local cluster.
 *
 * <pre>
 * cluster.json       the coordinators' ports, which are part of the Raft configuration
 * node-arguments     the options that all nodes share, with the pipeline's parameters
 * nodes/node-N/      the data of each node that has not been released
 * logs/node-N.log    each node's output
 * store/             the default object store
 * </pre>
 */
record ClusterDirectory(Path root) {
  static final int COORDINATOR_COUNT = 3;
  static final String HOST = "127.0.0.1";

  private static final int FORMAT_VERSION = 1;

  private record Settings(int version, List<Integer> coordinatorPorts) {}

  Path getNodeDirectory(NodeId node) {
    return root.resolve("nodes").resolve(node.toString());
  }

  Path getLogFile(NodeId node) {
    return root.resolve("logs").resolve(node + ".log");
  }

  Path getArgumentsFile() {
    return root.resolve("node-arguments");
  }

  Path getStoreDirectory() {
    return root.resolve("store");
  }

  /** Returns the coordinators' addresses, which are chosen at the first start. */
  SortedMap<NodeId, Address> loadCoordinators() throws IOException {
    Path file = root.resolve("cluster.json");
    if (Files.notExists(file)) {
      List<Integer> ports =
          Stream.generate(PortReservations::reserveFreePort).limit(COORDINATOR_COUNT).toList();
      var created = new Settings(FORMAT_VERSION, ports);
      FileOperations.writeAtomically(file, JsonMapper.shared().writeValueAsString(created));
    }
    Settings settings = JsonMapper.shared().readValue(file, Settings.class);
    // A later release may have prepared the directory for an earlier release's restored store.
    if (settings.version() != FORMAT_VERSION && !DataMigration.isActive()) {
      throw new ConfigurationException(file + " has the unknown version " + settings.version());
    }
    var coordinators = new TreeMap<NodeId, Address>();
    for (int port : settings.coordinatorPorts()) {
      coordinators.put(new NodeId(coordinators.size() + 1), new Address(HOST, port));
    }
    return coordinators;
  }

  /** Returns the nodes that have a data directory, by ascending id. */
  List<NodeId> listNodes() throws IOException {
    try (var directories =
        Files.list(FileOperations.createPrivateDirectory(root.resolve("nodes")))) {
      return directories
          .map(directory -> directory.getFileName().toString())
          .filter(name -> name.matches("node-\\d{1,9}"))
          .map(name -> new NodeId(Integer.parseInt(name.substring("node-".length()))))
          .sorted()
          .toList();
    }
  }

  void deleteNodeDirectory(NodeId node) throws IOException {
    Path directory = getNodeDirectory(node);
    if (Files.exists(directory)) {
      FileOperations.deleteRecursively(directory);
    }
  }
}
