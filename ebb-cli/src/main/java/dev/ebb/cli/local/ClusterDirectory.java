package dev.ebb.cli.local;

import dev.ebb.cli.options.ClusterIdFile;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.cluster.system.FileOperations;
import dev.ebb.cluster.system.PortReservations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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

  private static final int FORMAT_VERSION = 2;

  /** It has the same content. Releases before 0.6.0 refuse any other version. */
  private static final int EARLIER_FORMAT_VERSION = 1;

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

  Path getScriptFile() {
    return root.resolve("script.sql");
  }

  Path getPlanFile() {
    return root.resolve("plan.json");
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
      writeSettings(file, ports);
    }
    Settings settings = JsonMapper.shared().readValue(file, Settings.class);
    if (settings.version() == EARLIER_FORMAT_VERSION) {
      writeSettings(file, settings.coordinatorPorts());
    } else if (settings.version() != FORMAT_VERSION) {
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

  List<ClusterIdFile> readClusterIdFiles() throws IOException {
    var files = new ArrayList<ClusterIdFile>();
    for (NodeId node : listNodes()) {
      files.add(new ClusterIdFile(getNodeDirectory(node)));
    }
    return files;
  }

  void deleteNodeDirectory(NodeId node) throws IOException {
    Path directory = getNodeDirectory(node);
    if (Files.exists(directory)) {
      FileOperations.deleteRecursively(directory);
    }
  }

  private static void writeSettings(Path file, List<Integer> coordinatorPorts) throws IOException {
    var settings = new Settings(FORMAT_VERSION, coordinatorPorts);
    FileOperations.writeAtomically(file, JsonMapper.shared().writeValueAsString(settings));
  }
}
