package dev.ebb.cli.node;

import dev.ebb.admin.AdminServer;
import dev.ebb.admin.AdminService;
import dev.ebb.admin.UploadRoutes;
import dev.ebb.admin.monitoring.MonitoringRoutes;
import dev.ebb.cli.node.NodeOptions.Role;
import dev.ebb.cli.options.DataDirectoryLock;
import dev.ebb.cli.options.Failures;
import dev.ebb.cli.options.MemoryOptions;
import dev.ebb.cli.options.PipelineOptions;
import dev.ebb.cli.options.ScalingOptions;
import dev.ebb.cli.options.ScalingOptions.WorkerRange;
import dev.ebb.cli.options.StoreOptions;
import dev.ebb.cli.options.TaskOptions;
import dev.ebb.cli.provision.ProvisionerOptions;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.control.CoordinatorClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.coordinator.Coordinator;
import dev.ebb.coordinator.CoordinatorConfig;
import dev.ebb.coordinator.CoordinatorEnvironment;
import dev.ebb.coordinator.consensus.ClusterIdentity;
import dev.ebb.coordinator.consensus.RatisConsensus;
import dev.ebb.coordinator.provision.Provisioner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code ebb node}. */
@Command(name = "node", description = "Run one node of a multi-machine cluster.")
public final class NodeCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);
  private static final int DEFAULT_MAX_WORKERS = 16;

  @Mixin private NodeOptions options = new NodeOptions();
  @Mixin private TaskOptions taskOptions = new TaskOptions();
  @Mixin private MemoryOptions memoryOptions = new MemoryOptions();
  @Mixin private StoreOptions storeOptions = new StoreOptions();
  @Mixin private PipelineOptions pipelineOptions = new PipelineOptions();
  @Mixin private ScalingOptions scalingOptions = new ScalingOptions();
  @Mixin private ProvisionerOptions provisionerOptions = new ProvisionerOptions();

  private final NodeMonitor monitor = new NodeMonitor();

  @Override
  public Integer call() throws IOException {
    options.validate();
    Failures.haltOnUncaughtFailures();
    try (var lock = DataDirectoryLock.acquire(options.dataDirectory);
        var shutdown = new GracefulShutdown()) {
      lock.startWatching(Failures::halt);
      if (provisionerOptions.isSupervised()) {
        Thread.ofPlatform().name("supervisor").daemon().start(shutdown::exitAtEndOfInput);
      }
      Node node = startNode();
      // Tenures what the start has created, which the first collections under load would each copy.
      System.gc();
      monitor.observeNode(node);
      shutdown.install(node, options.drainTimeout);
      while (true) {
        node.runIncarnation();
      }
    }
  }

  private Node startNode() {
    try {
      provisionerOptions
          .kubernetes
          .fetchMachine()
          .ifPresent(
              machine -> {
                options.zone = machine.zone();
                options.isPreemptible |= machine.isPreemptible();
              });
      var clusterIdFile = new ClusterIdFile(options.dataDirectory);
      ObjectStore store = storeOptions.openStore();
      var replicaLoop = new NettyEventLoop("replica", Failures::halt);
      var bindAddress = new Address(options.bindHost, options.getInternalPort());
      var network =
          new NettyNetwork(
              replicaLoop,
              bindAddress,
              options.getAdvertisedHost(),
              options.security.getCredentials());
      monitor.observeNetwork(network);
      monitor.observeWatchdogLoop(replicaLoop);
      AdminServer admin = startHttpServer(replicaLoop, network, store);
      WorkerRole workerRole =
          options.hasRole(Role.WORKER)
              ? new WorkerRole(
                  options,
                  network,
                  store,
                  memoryOptions.getCacheBytes(1),
                  replicaLoop,
                  taskOptions,
                  admin)
              : null;
      Coordinator coordinator =
          options.hasRole(Role.COORDINATOR)
              ? startCoordinator(network, store, clusterIdFile)
              : null;
      if (workerRole != null) {
        workerRole.loadTopology(clusterIdFile);
      }
      return new Node(options, replicaLoop, network, clusterIdFile, workerRole, coordinator);
    } catch (IOException | UncheckedIOException | IllegalArgumentException failure) {
      throw new ConfigurationException(String.valueOf(failure.getMessage()), failure);
    }
  }

  private AdminServer startHttpServer(EventLoop loop, Network network, ObjectStore store) {
    var httpAddress = new Address(options.bindHost, options.httpPort);
    var admin =
        new AdminServer(
            httpAddress,
            loop,
            network,
            options.getCoordinators(),
            options.security.createAccessPolicy(options.getAdvertisedHost()));
    admin.addRoutes(UploadRoutes.createRoutes(store));
    admin.addRoutes(MonitoringRoutes.createRoutes(monitor));
    LOG.info("Serving HTTP at {}; waiting for the coordinators", admin.getUrl());
    return admin;
  }

  /** Returns once the cluster's deployment is known to agree with the options. */
  private Coordinator startCoordinator(Network network, ObjectStore store, ClusterIdentity identity)
      throws IOException {
    WorkerRange workers = scalingOptions.getWorkerRange(DEFAULT_MAX_WORKERS);
    var config =
        new CoordinatorConfig(workers.min(), workers.max(), scalingOptions.getLatencyLimit())
            .withStandbys(scalingOptions.keepsStandbys());
    Supplier<ClusterSeed> seed = prepareSeed(store, identity, workers.max());

    var loop = new NettyEventLoop("coordinator", Failures::halt);
    Provisioner provisioner =
        provisionerOptions.createProvisioner(
            loop,
            network,
            options.getCoordinators().getAddresses().keySet(),
            scalingOptions.getProvisionDelay());
    var consensus = new RatisConsensus(loop, network, options.createRaftConfig(), identity);
    var environment = new CoordinatorEnvironment(loop, network, store, provisioner);
    Coordinator coordinator = awaitStart(Coordinator.start(environment, consensus, seed, config));
    AdminService.listen(loop, network, coordinator);
    monitor.observeCoordinator(coordinator);
    pipelineOptions.checkResumable(
        CoordinatorClient.fetchView(loop, network, options.getCoordinators()).join(),
        workers.max());
    return coordinator;
  }

  /** A node that belongs to a cluster creates none, so its pipeline options need not be valid. */
  private Supplier<ClusterSeed> prepareSeed(
      ObjectStore store, ClusterIdentity identity, int maxWorkers) throws IOException {
    if (identity.getClusterId() != null) {
      return () -> {
        throw new ConfigurationException(
            "--data belongs to cluster "
                + identity.getClusterId()
                + ", but --store and --coordinators have no cluster");
      };
    }
    return pipelineOptions.prepareSeed(store, maxWorkers);
  }

  private static Coordinator awaitStart(CompletableFuture<Coordinator> start) throws IOException {
    try {
      return start.join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw failure;
    }
  }
}
