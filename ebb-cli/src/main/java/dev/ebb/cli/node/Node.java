package dev.ebb.cli.node;

import dev.ebb.api.compat.Revision;
import dev.ebb.cli.node.NodeOptions.Role;
import dev.ebb.cli.options.ClusterIdFile;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.control.ControlMessage.Problem;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.CoordinatorClient;
import dev.ebb.cluster.control.Departure;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.cluster.system.LocalDisk;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.PendingWrites;
import dev.ebb.cluster.system.Strand;
import dev.ebb.coordinator.Coordinator;
import dev.ebb.gateway.kafka.KafkaGateway;
import dev.ebb.gateway.rpc.RelayedPartitions;
import dev.ebb.log.AppendMessage;
import dev.ebb.log.replica.LogReplica;
import dev.ebb.worker.Worker;
import dev.ebb.worker.serving.RoutingTopicService;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's memberships in the cluster, one incarnation after another. */
final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final long PROCESS_NONCE = new SecureRandom().nextLong();

  private final NodeOptions options;
  private final EventLoop replicaLoop;
  private final Network network;
  private final ClusterIdFile clusterIdFile;
  private final @Nullable WorkerRole workerRole;
  private final EventLoop controlLoop;
  private final Disk logDisk;
  private final @Nullable Disk memory;
  private final DiskWatchdog diskWatchdog;
  private final @Nullable Coordinator coordinator;

  /** The Kafka port of a node that is not a worker. Unlike a worker's, it is never scaled in. */
  private final @Nullable KafkaGateway bootstrapGateway;

  /** The latest incarnation's session. Only {@code controlLoop} uses it. */
  private @Nullable ControlPlane controlPlane;

  /** Only {@code replicaLoop} uses it. */
  private @Nullable LogReplica latestReplica;

  private volatile boolean hasDiskFailed;
  private volatile boolean isLeaving;

  Node(
      NodeOptions options,
      NettyEventLoop replicaLoop,
      Network network,
      ClusterIdFile clusterIdFile,
      @Nullable Disk memory,
      @Nullable WorkerRole workerRole,
      @Nullable Coordinator coordinator)
      throws IOException {
    this.coordinator = coordinator;
    this.options = options;
    this.replicaLoop = new Strand(replicaLoop, AppendMessage.PROTOCOL);
    this.network = network;
    this.clusterIdFile = clusterIdFile;
    this.memory = memory;
    this.workerRole = workerRole;
    bootstrapGateway =
        workerRole != null
            ? null
            : KafkaGateway.bind(
                replicaLoop,
                options.bindHost,
                options.kafkaPort,
                options.security.getCredentials());
    controlLoop = workerRole != null ? workerRole.getEnvironment().loop() : replicaLoop;
    PendingWrites pendingWrites =
        workerRole != null ? workerRole.getPendingWrites() : new PendingWrites();
    diskWatchdog =
        new DiskWatchdog(controlLoop, pendingWrites, this::requestFencing, this::reportDiskProblem);
    logDisk =
        new LocalDisk(
            options.dataDirectory.resolve("log"),
            pendingWrites,
            workerRole != null ? workerRole.getStallMeter()::recordDiskOperation : _ -> {});
  }

  /** Joins the cluster as a new incarnation, and returns once it is fenced and has stopped. */
  void runIncarnation() throws IOException {
    // This comes first, since a node deletes the files that its cluster does not refer to.
    String clusterId =
        CoordinatorClient.fetchView(controlLoop, network, options.getCoordinators())
            .join()
            .clusterId();
    if (options.parent == null) {
      clusterIdFile.storeClusterId(clusterId);
    } else {
      clusterIdFile.adoptClusterId(clusterId);
    }
    var self = new Incarnation(options.getNodeId(), new SecureRandom().nextLong());
    LogReplica replica =
        CompletableFuture.supplyAsync(() -> startReplica(self), replicaLoop).join();
    var stopped = new CompletableFuture<Void>();
    controlLoop.whenComplete(
        CoordinatorClient.join(
            controlLoop,
            network,
            options.getCoordinators(),
            createDescriptor(self),
            options.isStandby),
        client -> serveUntilFenced(client, replica, () -> stopped.complete(null)),
        _ -> stopped.complete(null));
    stopped.join();
    while (isLeaving) {
      LockSupport.park(); // The shutdown ends the process, which must not join again meanwhile.
    }
    // A quarantine may delay the next join for minutes.
    if (workerRole != null) {
      workerRole.disconnectClients();
    } else {
      Objects.requireNonNull(bootstrapGateway).stopServing();
    }
    CompletableFuture.runAsync(replica::stopServing, replicaLoop).join();
    LOG.info("{} is fenced, and will join again", self);
    diskWatchdog.waitUntilResponsive();
  }

  /** Drains this node and hands over its leadership. The process must exit afterwards. */
  CompletableFuture<Void> leaveCluster() {
    isLeaving = true;
    return CompletableFuture.completedFuture(null)
        .thenComposeAsync(_ -> startDeparture(), controlLoop)
        .thenCompose(
            outcome ->
                workerRole != null && outcome.isAccepted()
                    ? workerRole.awaitOneWayRequests().thenApply(_ -> outcome)
                    : CompletableFuture.completedFuture(outcome))
        .thenCompose(
            outcome -> {
              if (outcome instanceof Outcome.Rejected(String reason)) {
                LOG.warn("Stopping without a drain: {}", reason);
              } else {
                LOG.info("Stopping: nothing depends on this node any more");
              }
              return coordinator == null
                  ? CompletableFuture.completedFuture(null)
                  : coordinator.handOverLeadership();
            });
  }

  /** Returns why this node cannot take work, or nothing if it can. Any thread may call it. */
  CompletableFuture<Optional<String>> findReadinessProblem() {
    return CompletableFuture.supplyAsync(
        () -> diskWatchdog.findProblem().or(this::findMembershipProblem), controlLoop);
  }

  /** A disk that has hung may have been replaced, so its files are then opened again. */
  private LogReplica startReplica(Incarnation self) {
    LogReplica previous = latestReplica;
    if (previous != null && !hasDiskFailed) {
      previous.serveIncarnation(self);
      return previous;
    }
    if (previous != null) {
      previous.close();
    }
    hasDiskFailed = false;
    latestReplica = new LogReplica(replicaLoop, network, logDisk, memory, self);
    return latestReplica;
  }

  private Optional<String> findMembershipProblem() {
    return switch (controlPlane == null ? Member.Status.FENCED : controlPlane.getSelf().status()) {
      case ACTIVE, STANDBY -> Optional.empty();
      case DRAINING -> Optional.of("the node is draining");
      case FENCED -> Optional.of("the node has not joined the cluster");
    };
  }

  private void reportDiskProblem(String description) {
    if (controlPlane != null && controlPlane.getSelf().status() != Member.Status.FENCED) {
      controlPlane.reportProblem(new Problem(Problem.Resource.DISK, description));
    }
  }

  private void requestFencing() {
    hasDiskFailed = true;
    if (controlPlane != null) {
      var _ =
          controlPlane.submit(
              new Command.SetStatus(controlPlane.getSelf().getIncarnation(), Member.Status.FENCED));
    }
  }

  private CompletableFuture<Outcome> startDeparture() {
    return controlPlane == null
        ? CompletableFuture.completedFuture(new Outcome.Accepted())
        : Departure.start(controlLoop, controlPlane);
  }

  private void serveUntilFenced(CoordinatorClient client, LogReplica replica, Runnable onStopped) {
    Member self = client.getSelf();
    if (self.status() == Member.Status.FENCED) {
      client.close();
      onStopped.run();
      return;
    }
    LOG.info("{} joined at {}, as {}", self.getIncarnation(), network.getAddress(), self.status());
    controlPlane = client;
    diskWatchdog.findProblem().ifPresent(_ -> requestFencing());
    replica.startCollection(controlLoop, client);
    if (bootstrapGateway != null) {
      bootstrapGateway.serve(
          RoutingTopicService.createForBootstrap(controlLoop, client),
          options.getNodeId(),
          new RelayedPartitions(controlLoop, network, client));
    }
    Worker worker = workerRole != null ? workerRole.startWorker(client) : null;
    client.addListener(
        new ControlPlane.Listener() {
          @Override
          public void onFenced() {
            if (worker != null) {
              worker.close();
            }
            client.close();
            onStopped.run();
          }
        });
  }

  private NodeDescriptor createDescriptor(Incarnation self) throws IOException {
    return new NodeDescriptor(
        self,
        options.hasRole(Role.COORDINATOR),
        network.getAddress(),
        workerRole != null ? workerRole.getKafkaAddress() : null,
        options.zone,
        ProcessHandle.current().pid(),
        options.dataDirectory.toAbsolutePath().toString(),
        workerRole != null ? workerRole.getEnvironment().cacheBytes() : 0,
        logDisk.getUsableBytes(),
        options.isPreemptible,
        options.parent == null ? null : options.parent.coordinator(),
        Revision.LATEST.getNumber(),
        options.readNetworkIdentity(),
        PROCESS_NONCE);
  }
}
