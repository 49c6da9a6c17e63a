package dev.ebb.cli.node;

import dev.ebb.cli.credentials.CredentialsOption;
import dev.ebb.cli.options.Ports;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.coordinator.consensus.RatisConfig;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A node's identity, addresses and files. */
@SuppressWarnings("NullAway.Init") // picocli sets the required options and the default values.
final class NodeOptions {
  private static final int DEFAULT_INTERNAL_PORT = 7400;

  /** Beyond this, the one loop that serves the network is the limit. */
  private static final int MAX_DEFAULT_CORE_COUNT = 8;

  enum Role {
    WORKER,
    COORDINATOR
  }

  @Option(names = "--id", required = true, description = "A number that no other node has.")
  private int id;

  @Option(
      names = "--roles",
      paramLabel = "ROLE",
      split = ",",
      defaultValue = "worker",
      description = "worker, coordinator, or both. Default: ${DEFAULT-VALUE}.")
  private Set<Role> roles;

  @Option(names = "--standby", description = "Wait in the pool until another worker is needed.")
  boolean isStandby;

  @Option(
      names = "--coordinators",
      paramLabel = "ID=HOST:PORT",
      split = ",",
      required = true,
      description = "Every coordinator's id and internal address.")
  private Map<Integer, Address> coordinators;

  @Option(names = "--data", paramLabel = "DIR", required = true, description = "The node's files.")
  Path dataDirectory;

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "The address to listen on. Default: ${DEFAULT-VALUE}.")
  String bindHost = "127.0.0.1";

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "The name by which nodes and clients reach this node. Default: --bind.")
  private @Nullable String advertisedHost;

  @Option(names = "--port", description = "The Kafka port. Default: ${DEFAULT-VALUE}.")
  int kafkaPort = 9092;

  @Option(
      names = "--http-port",
      description =
          "The port of the admin API, the probes and the metrics. Default: ${DEFAULT-VALUE}.")
  int httpPort = 8080;

  @Option(
      names = "--internal-port",
      description =
          "The port for other nodes. Default: the port in"
              + " --coordinators on a coordinator, otherwise "
              + DEFAULT_INTERNAL_PORT
              + ".")
  private @Nullable Integer internalPort;

  @Option(
      names = "--worker-port",
      description =
          "On a node with both roles, the port at which other nodes reach its worker."
              + " Default: a free one.")
  int workerPort;

  /** Null unless this is a {@link WorkerProcess}. */
  @Option(
      names = ParentProcess.OPTION_NAME,
      hidden = true,
      converter = ParentProcess.Converter.class)
  @Nullable ParentProcess parent;

  @Option(
      names = "--zone",
      paramLabel = "ZONE[[/RACK]/MACHINE]",
      description = "The failure domains, which log replicas spread over.")
  String zone = "";

  @Option(
      names = "--preemptible",
      description = "This is a spot machine. Each log keeps a copy on a node that is not.")
  boolean isPreemptible;

  @Option(
      names = "--drain-timeout",
      paramLabel = "DURATION",
      description = "The longest drain after SIGTERM. Default: 2m.")
  Duration drainTimeout = Duration.ofMinutes(2);

  @Option(
      names = "--cores",
      paramLabel = "N",
      description =
          "The cores on which a worker runs tasks. Default: all, up to "
              + MAX_DEFAULT_CORE_COUNT
              + ".")
  private int coreCount =
      Math.min(Runtime.getRuntime().availableProcessors(), MAX_DEFAULT_CORE_COUNT);

  @Mixin CredentialsOption security = new CredentialsOption();

  private @Nullable CoordinatorList coordinatorList;

  /** Throws if the options contradict each other. */
  void validate() {
    if (id < 1) {
      throw new ConfigurationException("--id must be at least 1, but is " + id);
    }
    if (hasRole(Role.COORDINATOR) != coordinators.containsKey(id)) {
      throw new ConfigurationException(
          "--roles must include coordinator if and only if --coordinators lists --id " + id);
    }
    int cpuCount = Runtime.getRuntime().availableProcessors();
    if (coreCount < 1 || coreCount > cpuCount) {
      throw new ConfigurationException(
          "--cores must be from 1 to the CPU count, " + cpuCount + ", but is " + coreCount);
    }
    if (isStandby && !hasRole(Role.WORKER)) {
      throw new ConfigurationException("--standby needs the worker role");
    }
    Ports.checkRange("--port", kafkaPort, 0);
    Ports.checkRange("--http-port", httpPort, 0);
    Ports.checkRange("--worker-port", workerPort, 0);
    Ports.checkRange("--internal-port", getInternalPort(), 0);
    if (advertisedHost == null && resolveBindHost().isAnyLocalAddress()) {
      throw new ConfigurationException("--bind " + bindHost + " needs --advertise");
    }
    security.checkBindAddress(resolveBindHost());
    security.checkAdvertisedHost(getAdvertisedHost());
  }

  NodeId getNodeId() {
    return new NodeId(id);
  }

  int getCoreCount() {
    return coreCount;
  }

  boolean hasRole(Role role) {
    return roles.contains(role);
  }

  /** Returns whether this process runs a coordinator, and the worker as a {@link WorkerProcess}. */
  boolean hasWorkerProcess() {
    return hasRole(Role.WORKER) && hasRole(Role.COORDINATOR) && parent == null;
  }

  String getAdvertisedHost() {
    return advertisedHost != null ? advertisedHost : bindHost;
  }

  /** A replaced pod keeps its host name, so only its IP addresses show the replacement. */
  String readNetworkIdentity() throws SocketException {
    InetAddress bindAddress = resolveBindHost();
    Stream<InetAddress> addresses =
        bindAddress.isAnyLocalAddress()
            ? NetworkInterface.networkInterfaces()
                .flatMap(NetworkInterface::inetAddresses)
                .filter(address -> !address.isLoopbackAddress() && !address.isLinkLocalAddress())
            : Stream.of(bindAddress);
    // A host of containers can have hundreds.
    int addressHash = addresses.map(InetAddress::getHostAddress).sorted().toList().hashCode();
    return getAdvertisedHost() + "/" + Integer.toHexString(addressHash);
  }

  int getInternalPort() {
    if (parent != null) {
      return parent.workerPort();
    }
    if (internalPort != null) {
      return internalPort;
    }
    Address self = coordinators.get(id);
    return self != null ? self.port() : DEFAULT_INTERNAL_PORT;
  }

  /** Returns the process's one list, which follows the cluster's changes. */
  synchronized CoordinatorList getCoordinators() {
    if (coordinatorList == null) {
      var configured = new TreeMap<NodeId, Address>();
      coordinators.forEach((peerId, address) -> configured.put(new NodeId(peerId), address));
      // The file has one writer: the process that joins the cluster.
      Executor writeExecutor =
          hasWorkerProcess()
              ? _ -> {}
              : Executors.newSingleThreadExecutor(
                  Thread.ofPlatform().name("coordinators-file").daemon().factory());
      coordinatorList =
          new CoordinatorsFile(dataDirectory, getNodeId(), configured, writeExecutor).loadList();
    }
    return coordinatorList;
  }

  RatisConfig createRaftConfig() {
    return new RatisConfig(getNodeId(), getCoordinators(), dataDirectory.resolve("raft"));
  }

  private InetAddress resolveBindHost() {
    try {
      return InetAddress.getByName(bindHost);
    } catch (UnknownHostException failure) {
      throw new ConfigurationException("--bind " + bindHost + " is an unknown host", failure);
    }
  }
}
