package dev.ebb.cli.node;

import dev.ebb.admin.profile.ProfileService;
import dev.ebb.cli.options.Failures;
import dev.ebb.cli.options.TaskOptions;
import dev.ebb.cli.warmup.WarmUpRun;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.CoordinatorClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.cluster.system.FileOperations;
import dev.ebb.cluster.system.LocalDisk;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.PendingWrites;
import dev.ebb.connectors.WorkerConnectors;
import dev.ebb.connectors.common.ConnectorEnvironment;
import dev.ebb.coordinator.consensus.ClusterIdentity;
import dev.ebb.coordinator.history.MetadataStore;
import dev.ebb.deploy.ContentStore;
import dev.ebb.deploy.JarLoader;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.gateway.kafka.KafkaGateway;
import dev.ebb.gateway.rpc.RelayedPartitions;
import dev.ebb.gateway.rpc.TopicClient;
import dev.ebb.gateway.rpc.TopicServer;
import dev.ebb.runtime.graph.SpeculationHeapGuard;
import dev.ebb.worker.Worker;
import dev.ebb.worker.WorkerEnvironment;
import dev.ebb.worker.warmup.WarmUpRunner;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parts of a worker that outlive its incarnations: the loop, the Kafka port and the disk. */
final class WorkerRole {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerRole.class);
  private static final Duration LOAD_RETRY_DELAY = Duration.ofSeconds(10);

  private final NettyEventLoop loop = new NettyEventLoop("worker", Failures::halt);
  private final ServingCpuClock cpuClock = new ServingCpuClock();
  private final StallMeter stallMeter = new StallMeter(cpuClock::getCompilerNanos);
  private final PendingWrites pendingWrites = new PendingWrites();
  private final NodeOptions options;
  private final KafkaGateway gateway;
  private final TopicClient topicClient;
  private final Path connectorDirectory;
  private final WorkerEnvironment environment;
  private @Nullable PipelineVersions versions;
  private @Nullable WarmUpRunner warmUpRunner;

  WorkerRole(
      NodeOptions options,
      Network network,
      ObjectStore store,
      long cacheBytes,
      EventLoop systemLoop,
      TaskOptions taskOptions,
      TopicClient topicClient,
      URI adminUrl)
      throws IOException {
    // A killed process leaves its connectors' key stores behind.
    connectorDirectory = Files.createDirectories(options.dataDirectory.resolve("connectors"));
    FileOperations.deleteRecursively(connectorDirectory);
    var _ =
        ProfileService.listen(systemLoop, network, options.dataDirectory.resolve("profile.jfr"));
    this.topicClient = topicClient;
    this.options = options;
    SpeculationHeapGuard.start(systemLoop::getHeapUsage);
    if (ServingCpuClock.hasSingleCpu()) {
      loop.execute(
          new CompilerShare(
                  loop,
                  loop::getBusyNanos,
                  cpuClock::getCompilerNanos,
                  LockSupport::parkNanos,
                  JvmThreadPriority::lowerWarmCompiler)
              ::start);
    }
    boolean isSingleMachine = network.getAddress().isLoopback();
    warmUpRunner =
        WarmUpRun.createRunner(
            options.dataDirectory.resolve("warm-up"),
            store,
            options.security.getCredentials(),
            isSingleMachine);
    gateway =
        KafkaGateway.bind(
            loop, options.bindHost, options.kafkaPort, options.security.getCredentials());
    gateway.advertiseAdminUrl(
        URI.create(
            adminUrl.getScheme()
                + "://"
                + new Address(options.getAdvertisedHost(), adminUrl.getPort())));
    environment =
        new WorkerEnvironment(
            loop,
            network,
            isSingleMachine,
            new LocalDisk(options.dataDirectory.resolve("state"), pendingWrites, _ -> {}),
            store,
            gateway.getBatchDecoder(),
            cacheBytes,
            cpuClock::getCpuTime,
            stallMeter::takeStallsMs,
            /* relayThresholdScale= */ 1,
            systemLoop,
            taskOptions.getRecordTimeout(),
            taskOptions.getCheckpointInterval(),
            /* isWarmUp= */ false);
  }

  WorkerEnvironment getEnvironment() {
    return environment;
  }

  PendingWrites getPendingWrites() {
    return pendingWrites;
  }

  StallMeter getStallMeter() {
    return stallMeter;
  }

  Address getKafkaAddress() {
    return new Address(options.getAdvertisedHost(), gateway.getPort());
  }

  /**
   * Loads the cluster's pipeline, so that the worker can serve as soon as it has joined. While the
   * pipeline's code fails, the process stays, as its coordinator must accept the next deploy.
   */
  void loadTopology(ClusterIdentity identity) throws IOException {
    while (versions == null) {
      try {
        loadCurrentVersion(identity);
      } catch (ExecutionException failure) {
        LOG.error(
            "Cannot load the pipeline; fix the cause, or replace it by 'ebb deploy"
                + " --allow-key-change'",
            failure.getCause());
        LockSupport.parkNanos(LOAD_RETRY_DELAY.toNanos());
      }
    }
  }

  private void loadCurrentVersion(ClusterIdentity identity) throws IOException, ExecutionException {
    ControlMessage.View view =
        CoordinatorClient.fetchView(loop, environment.network(), options.getCoordinators()).join();
    identity.checkClusterId(view.clusterId());
    ObjectStore store = environment.objectStore();
    waitUntilMounted(store);
    // Another cluster's store or a backup has the same jar, and this worker would delete its runs.
    if (!new MetadataStore(store).belongsTo(view.clusterId())) {
      throw new ConfigurationException(
          "--store is not the object store of cluster " + view.clusterId());
    }
    var loader =
        new JarLoader(store, options.dataDirectory.resolve("deployment"), options.getCoreCount());
    try {
      versions = new PipelineVersions(loop, store, loader, view.deployment());
    } catch (NoSuchFileException failure) {
      throw new ConfigurationException("--store lacks " + failure.getFile(), failure);
    }
  }

  /** The cluster has initialized its store, so an absent one is an outage. */
  private static void waitUntilMounted(ObjectStore store) {
    while (!store.isInitialized()) {
      LOG.error(
          "Waiting for --store: it is not an object store, or its file system is not mounted");
      LockSupport.parkNanos(LOAD_RETRY_DELAY.toNanos());
    }
  }

  CompletableFuture<Void> awaitOneWayRequests() {
    return gateway.awaitOneWayRequests();
  }

  void disconnectClients() {
    gateway.stopServing();
  }

  /** Starts the worker of one incarnation, and serves its topics. Call it on the loop. */
  Worker startWorker(ControlPlane controlPlane) {
    var worker =
        new Worker(environment, controlPlane, Objects.requireNonNull(versions), warmUpRunner);
    warmUpRunner = null;
    gateway.serve(
        worker.getTopicService(),
        options.getNodeId(),
        new RelayedPartitions(loop, environment.network(), controlPlane));
    TopicServer.serve(loop, environment.network(), controlPlane, worker);
    WorkerConnectors.start(
        new ConnectorEnvironment(
            loop,
            controlPlane,
            worker.getTopicService(),
            gateway.getBatchDecoder(),
            topicClient,
            new ContentStore(environment.objectStore()),
            connectorDirectory));

    return worker;
  }
}
