package dev.ebb.cli.warmup;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.system.LocalDisk;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.gateway.kafka.KafkaGateway;
import dev.ebb.gateway.kafka.LoopbackClient;
import dev.ebb.gateway.rpc.RelayedPartitions;
import dev.ebb.gateway.rpc.TopicServer;
import dev.ebb.log.replica.LogReplica;
import dev.ebb.worker.Worker;
import dev.ebb.worker.WorkerEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Two workers with their gateways and log replicas, on one loop and the loopback interface. */
final class PrivateCluster {
  private static final String HOST = "127.0.0.1";
  private static final long CACHE_BYTES = 32 << 20;

  private record Node(
      Incarnation incarnation,
      WorkerEnvironment environment,
      LocalDisk logDisk,
      PrivateControlPlane control,
      KafkaGateway gateway,
      LoopbackClient client) {}

  private final NettyEventLoop loop;
  private final NodeCredentials credentials;
  private final boolean isSingleMachine;
  private final ClusterState state = new ClusterState();
  private final List<ControlPlane.Listener> listeners = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private final List<Runnable> stopActions = new ArrayList<>();
  private boolean isStopped;

  /** Takes the real worker's settings, since they select the code that must be compiled. */
  PrivateCluster(NettyEventLoop loop, NodeCredentials credentials, boolean isSingleMachine) {
    this.loop = loop;
    this.credentials = credentials;
    this.isSingleMachine = isSingleMachine;
  }

  /**
   * Starts all tasks from their {@link ClusterSeed#getCheckpointName initial checkpoints}, and
   * returns a client of each worker. The first worker has the source tasks.
   */
  List<LoopbackClient> start(PipelineVersions versions, ObjectStore store, Path directory)
      throws IOException {
    Deployment deployment = versions.getDeployment();
    new ClusterSeed(deployment, /* isRestored= */ true, List.of())
        .createCommands("warm-up")
        .forEach(state::apply);
    for (NodeId id : List.of(new NodeId(1), new NodeId(2))) {
      nodes.add(createNode(id, store, directory.resolve(id.toString())));
    }
    for (TaskId task : deployment.listTasks()) {
      Node owner =
          nodes.get(
              deployment.chains().get(task.chain()).isSource()
                  ? 0
                  : (task.chain() + task.shard()) % 2);
      state.apply(new Command.AssignTask(task, 0, owner.incarnation));
    }
    CompletableFuture.runAsync(() -> nodes.forEach(node -> startWorker(node, versions)), loop)
        .join();
    return nodes.stream().map(Node::client).toList();
  }

  /** Moves {@code task} to the other worker. */
  void migrateTask(TaskId task) {
    loop.execute(
        () -> {
          Ownership record = nodes.getFirst().control.getOwnership(task);
          Node target = nodes.get(nodes.getFirst().incarnation.equals(record.owner()) ? 1 : 0);
          var request =
              new ControlMessage.Migrate(
                  task,
                  record.epoch(),
                  target.incarnation,
                  /* attemptId= */ record.epoch(),
                  /* timeoutMs= */ 10_000);
          listeners.forEach(listener -> listener.onMigrationRequested(request));
        });
  }

  /** Stops the workers, also if they are still to start. Their clients then fail. */
  CompletableFuture<Void> stop() {
    return CompletableFuture.runAsync(
        () -> {
          isStopped = true;
          listeners.clear();
          while (!stopActions.isEmpty()) {
            stopActions.removeFirst().run();
          }
        },
        loop);
  }

  private Node createNode(NodeId id, ObjectStore store, Path directory) throws IOException {
    var incarnation = new Incarnation(id, 0);
    var network = new NettyNetwork(loop, new Address(HOST, 0), HOST, credentials);
    KafkaGateway gateway = KafkaGateway.bind(loop, HOST, 0, NodeCredentials.NONE);
    var kafkaAddress = new Address(HOST, gateway.getPort());
    var descriptor =
        new NodeDescriptor(
            incarnation,
            false,
            network.getAddress(),
            kafkaAddress,
            id.toString(),
            0,
            "",
            CACHE_BYTES,
            0,
            /* isPreemptible= */ false);
    state.apply(new Command.Join(descriptor, 0, /* isStandby= */ false));
    var environment =
        new WorkerEnvironment(
            loop,
            network,
            isSingleMachine,
            new LocalDisk(directory.resolve("state")),
            store,
            gateway.getBatchDecoder(),
            CACHE_BYTES,
            () -> CpuTime.ofLoop(loop.getBusyNanos()),
            Map::of,
            /* relayThresholdScale= */ 1,
            /* systemLoop= */ loop,
            /* recordTimeout= */ Duration.ofMinutes(1),
            WorkerEnvironment.MAX_CHECKPOINT_INTERVAL,
            /* isWarmUp= */ true);
    return new Node(
        incarnation,
        environment,
        new LocalDisk(directory.resolve("log")),
        new PrivateControlPlane(loop, state, id, listeners),
        gateway,
        new LoopbackClient(gateway, kafkaAddress));
  }

  private void startWorker(Node node, PipelineVersions versions) {
    if (isStopped) {
      return;
    }
    var replica = new LogReplica(loop, node.environment.network(), node.logDisk, node.incarnation);
    var worker = new Worker(node.environment, node.control, versions, /* warmUpRunner= */ null);
    node.gateway.serve(
        worker.getTopicService(),
        node.incarnation.node(),
        new RelayedPartitions(loop, node.environment.network(), node.control));
    TopicServer.serve(loop, node.environment.network(), node.control, worker);
    stopActions.addAll(List.of(node.gateway::close, worker::close, replica::close));
  }
}
