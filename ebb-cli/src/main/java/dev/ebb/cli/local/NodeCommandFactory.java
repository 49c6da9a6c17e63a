package dev.ebb.cli.local;

import dev.ebb.cli.options.JavaCommand;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;

/**
 * Builds the command line of each node of a local cluster.
 *
 * @param kafkaPort the port of node 1, which clients bootstrap from
 * @param argumentsFileOption stands for the options of {@code ebb node} that are the same on every
 *     node
 */
record NodeCommandFactory(
    ClusterDirectory directory,
    SortedMap<NodeId, Address> coordinators,
    int minWorkers,
    int kafkaPort,
    String argumentsFileOption) {
  List<String> createCommand(NodeId node, Address supervisorAddress) {
    // A node has one busy loop, so the JVM should not size its thread pools for the whole machine.
    var jvmOptions = new ArrayList<>(List.of("-XX:ActiveProcessorCount=1"));
    Path directives =
        Path.of(System.getProperty("ebb.home", "."), "bin", "compiler-directives.json");
    jvmOptions.add("-XX:CompilerDirectivesFile=" + directives);
    Arrays.stream(System.getenv().getOrDefault("EBB_NODE_JAVA_OPTIONS", "").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .forEach(jvmOptions::add);
    List<String> command = JavaCommand.createNodeCommand(jvmOptions);

    Address coordinator = coordinators.get(node);
    command.add("--id=" + node.value());
    command.add("--roles=" + getRoles(node));
    command.add("--data=" + directory.getNodeDirectory(node));
    command.add("--port=" + (node.value() == 1 ? kafkaPort : 0));
    command.add("--internal-port=" + (coordinator == null ? 0 : coordinator.port()));
    command.add("--http-port=0");
    command.add("--supervisor=" + supervisorAddress);
    coordinators.forEach(
        (id, address) -> command.add("--coordinators=" + id.value() + "=" + address));
    command.add(argumentsFileOption);
    return command;
  }

  boolean isWorker(NodeId node) {
    return node.value() <= minWorkers || !coordinators.containsKey(node);
  }

  private String getRoles(NodeId node) {
    if (!coordinators.containsKey(node)) {
      return "worker";
    }
    return isWorker(node) ? "worker,coordinator" : "coordinator";
  }
}
