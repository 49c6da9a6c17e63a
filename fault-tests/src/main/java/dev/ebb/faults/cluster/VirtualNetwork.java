package dev.ebb.faults.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A bridge with one network namespace for each node. The clients are in the bridge's namespace,
 * which must be a private one, so that no fault reaches the machine's own network.
 */
public final class VirtualNetwork {
  /** The host number of the clients. A node's is its id. */
  public static final int CLIENT_HOST = 254;

  /** No interface has this address, so frames to it are lost without an error. */
  private static final String UNUSED_MAC_ADDRESS = "02:00:00:00:ff:ff";

  private record Link(int source, int target) {}

  private final Set<Link> blockedLinks = new HashSet<>();

  VirtualNetwork() throws IOException {
    // A new namespace has no routes, so this file has only its header.
    if (Files.readAllLines(Path.of("/proc/net/route")).size() > 1) {
      throw new IllegalStateException(
          "a campaign needs a private network namespace; start it with fault-tests/run");
    }
    runCommand(CLIENT_HOST, "ip link add eth0 type bridge");
    configureInterface(CLIENT_HOST);
  }

  static String getAddress(int host) {
    return "192.0.2." + host;
  }

  /** Returns the arguments that make a command run on {@code host}. */
  static List<String> getCommandPrefix(int host) {
    return host == CLIENT_HOST ? List.of() : List.of("nsenter", "--net=/run/netns/node" + host);
  }

  void addHost(int host) {
    runCommand(CLIENT_HOST, "ip netns add node" + host);
    runCommand(
        CLIENT_HOST,
        "ip link add veth%d type veth peer name eth0 netns node%d".formatted(host, host));
    runCommand(CLIENT_HOST, "ip link set veth%d master eth0 up".formatted(host));
    configureInterface(host);
  }

  /** Drops every packet from {@code source} to {@code target}. */
  public void blockLink(int source, int target) {
    if (source != target && blockedLinks.add(new Link(source, target))) {
      runCommand(
          source,
          "ip neighbour replace %s lladdr %s dev eth0 nud permanent"
              .formatted(getAddress(target), UNUSED_MAC_ADDRESS));
    }
  }

  public void unblockLinks() {
    for (Link link : blockedLinks) {
      runCommand(link.source, "ip neighbour delete " + getAddress(link.target) + " dev eth0");
    }
    blockedLinks.clear();
  }

  /** Aborts every TCP connection of {@code host}. */
  public void resetConnections(int host) {
    runCommand(host, "ss --kill --tcp --numeric state established");
  }

  private static void configureInterface(int host) {
    runCommand(host, "ip address add " + getAddress(host) + "/24 dev eth0");
    runCommand(host, "ip link set eth0 address 02:00:00:00:00:%02x up".formatted(host));
    runCommand(host, "ip link set lo up");
  }

  private static void runCommand(int host, String commandLine) {
    var command = new ArrayList<>(getCommandPrefix(host));
    command.addAll(List.of(commandLine.split(" ", -1)));
    Commands.runProgram(command);
  }
}
