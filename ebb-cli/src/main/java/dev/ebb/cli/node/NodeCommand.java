package dev.ebb.cli.node;

import dev.ebb.admin.AdminServer;
import dev.ebb.admin.AdminService;
import dev.ebb.admin.UploadRoutes;
import dev.ebb.admin.monitoring.MonitoringRoutes;
import dev.ebb.cli.config.ConfigFile;
import dev.ebb.cli.migration.DataMigration;
import dev.ebb.cli.migration.MigratedDirectory;
import dev.ebb.cli.node.NodeOptions.Role;
import dev.ebb.cli.options.ClusterIdFile;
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
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.CoordinatorClient;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.cluster.metadata.CoordinatorProcess;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.cluster.system.PortReservations;
import dev.ebb.coordinator.Coordinator;
import dev.ebb.coordinator.CoordinatorConfig;
import dev.ebb.coordinator.CoordinatorEnvironment;
import dev.ebb.coordinator.consensus.ClusterIdentity;
import dev.ebb.coordinator.consensus.RatisConsensus;
import dev.ebb.coordinator.history.MetadataStore;
import dev.ebb.coordinator.provision.Provisioner;
import dev.ebb.gateway.rpc.TopicClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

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
  @Mixin private DataMigration migration = new DataMigration();

  private final NodeMonitor monitor = new NodeMonitor();

  @Spec
  @SuppressWarnings("NullAway.Init") // picocli sets it.
  private CommandSpec spec;

  /** What every process of a node has. */
  private record Services(
      ClusterIdFile clusterIdFile,
      ObjectStore store,
      NettyEventLoop replicaLoop,
      Network network,
      @Nullable Disk memory) {}

  /** A step of the start, whose failure means that the configuration is wrong. */
  @FunctionalInterface
  private interface StartStep<T> {
    T run() throws IOException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.validate();
    Failures.haltOnUncaughtFailures();
    ParentProcess parent = options.parent;
    if (parent != null) {
      return runWorkerProcess(parent);
    }
    ObjectStore store = runStartStep(storeOptions::openStore);
    if (!migration.migrateIfNeeded(
        options.dataDirectory, List.of(new ClusterIdFile(options.dataDirectory)), store)) {
      return 0;
    }
    try (var lock = DataDirectoryLock.acquire(options.dataDirectory);
        var shutdown = new GracefulShutdown()) {
      lock.startWatching(Failures::halt);
      if (provisionerOptions.isSupervised()) {
        Thread.ofPlatform().name("supervisor").daemon().start(shutdown::exitAtEndOfInput);
      }
      Services services = runStartStep(() -> startServices(store));
      AdminServer admin = runStartStep(() -> startHttpServer(services));
      return options.hasWorkerProcess()
          ? runParentProcess(services, admin.getUrl(), shutdown)
          : runNode(services, admin.getTopicClient(), admin.getUrl(), shutdown);
    }
  }

  private int runParentProcess(Services services, URI adminUrl, GracefulShutdown shutdown) {
    int workerPort =
        options.workerPort != 0 ? options.workerPort : PortReservations.reserveFreePort();
    var workerAddress = new Address(options.getAdvertisedHost(), workerPort);
    monitor.observeWorkerProcess(
        new WorkerProbe(services.replicaLoop(), services.network(), workerAddress));
    var self =
        new CoordinatorProcess(ProcessHandle.current().pid(), services.network().getAddress());
    var worker =
        new WorkerProcess(listWorkerArguments(new ParentProcess(self, adminUrl, workerPort)));
    worker.start();
    Coordinator coordinator = runStartStep(() -> startCoordinator(services));
    CoordinatorClient.followLeader(
        services.replicaLoop(), services.network(), options.getCoordinators());
    shutdown.install(
        () -> worker.drainWorker().thenCompose(_ -> coordinator.handOverLeadership()),
        options.drainTimeout,
        worker::killWorker);
    while (true) {
      LockSupport.park();
    }
  }

  private int runWorkerProcess(ParentProcess parent) throws IOException {
    parent.bindLifetime();
    try (var _ = DataDirectoryLock.acquireForWorker(options.dataDirectory);
        var shutdown = new GracefulShutdown()) {
      Services services = runStartStep(() -> startServices(storeOptions.openStore()));
      WorkerProbe.serveRequests(services.replicaLoop(), services.network(), monitor);
      var topicClient =
          new TopicClient(services.replicaLoop(), services.network(), options.getCoordinators());
      var _ = topicClient.trackWorkers();
      return runNode(services, topicClient, parent.adminUrl(), shutdown);
    } catch (ConfigurationException failure) {
      Failures.report(failure);
      return WorkerProcess.CONFIGURATION_EXIT_CODE;
    }
  }

  private int runNode(
      Services services, TopicClient topicClient, URI adminUrl, GracefulShutdown shutdown)
      throws IOException {
    Node node = runStartStep(() -> startNode(services, topicClient, adminUrl));
    // Tenures what the start has created, which the first collections under load would each copy.
    System.gc();
    monitor.observeNode(node);
    shutdown.install(node::leaveCluster, options.drainTimeout, () -> {});
    while (true) {
      node.runIncarnation();
    }
  }

  private List<String> listWorkerArguments(ParentProcess parent) {
    List<String> given = spec.commandLine().getParseResult().originalArgs();
    var arguments = new ArrayList<>(ConfigFile.removeOption(given.subList(1, given.size())));
    arguments.add(parent.formatOption());
    return arguments;
  }

  private static <T> T runStartStep(StartStep<T> step) {
    try {
      return step.run();
    } catch (IOException | UncheckedIOException | IllegalArgumentException failure) {
      throw new ConfigurationException(String.valueOf(failure.getMessage()), failure);
    }
  }

  private Services startServices(ObjectStore store) throws IOException {
    var clusterIdFile = new ClusterIdFile(options.dataDirectory);
    new MigratedDirectory(options.dataDirectory).deleteEarlierLogs(clusterIdFile);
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
    return new Services(
        clusterIdFile, store, replicaLoop, network, NodeWitnesses.openWitnesses(options));
  }

  /** Starts the member of the cluster: a worker, or else a coordinator that keeps log replicas. */
  private Node startNode(Services services, TopicClient topicClient, URI adminUrl)
      throws IOException {
    provisionerOptions
        .kubernetes
        .fetchMachine()
        .ifPresent(
            machine -> {
              options.zone = machine.zone();
              options.isPreemptible |= machine.isPreemptible();
            });
    WorkerRole workerRole = null;
    if (options.hasRole(Role.WORKER)) {
      long cacheBytes =
          memoryOptions.getCacheBytes(1, /* hasCoordinator= */ options.parent != null);
      workerRole =
          new WorkerRole(
              options,
              services.network(),
              services.store(),
              cacheBytes,
              services.replicaLoop(),
              taskOptions,
              topicClient,
              adminUrl);
      workerRole.loadTopology(services.clusterIdFile());
    }
    Coordinator coordinator = workerRole == null ? startCoordinator(services) : null;
    return new Node(
        options,
        services.replicaLoop(),
        services.network(),
        services.clusterIdFile(),
        services.memory(),
        workerRole,
        coordinator);
  }

  private AdminServer startHttpServer(Services services) {
    var httpAddress = new Address(options.bindHost, options.httpPort);
    var admin =
        new AdminServer(
            httpAddress,
            services.replicaLoop(),
            services.network(),
            options.getCoordinators(),
            options.security.createAccessPolicy(options.getAdvertisedHost()));
    admin.addRoutes(UploadRoutes.createRoutes(services.store()));
    admin.addRoutes(MonitoringRoutes.createRoutes(monitor));
    LOG.info("Serving HTTP at {}; waiting for the coordinators", admin.getUrl());
    return admin;
  }

  /** Returns once the cluster's deployment is known to agree with the options. */
  private Coordinator startCoordinator(Services services) throws IOException {
    Network network = services.network();
    ObjectStore store = services.store();
    ClusterIdFile identity = services.clusterIdFile();
    WorkerRange workers = scalingOptions.getWorkerRange(DEFAULT_MAX_WORKERS);
    var config =
        new CoordinatorConfig(workers.min(), workers.max(), scalingOptions.getLatencyLimit())
            .withStandbys(scalingOptions.keepsStandbys())
            .withPrices(scalingOptions.getPrices());
    Supplier<ClusterSeed> seed = prepareSeed(store, identity, workers.max());

    var loop = new NettyEventLoop("coordinator", Failures::halt);
    var consensus = new RatisConsensus(loop, network, options.createRaftConfig(), identity);
    Provisioner provisioner =
        provisionerOptions.createProvisioner(
            loop,
            network,
            () -> consensus.getMembers().keySet(),
            scalingOptions.getProvisionDelay());
    var migrated = new MigratedDirectory(options.dataDirectory);
    var environment =
        new CoordinatorEnvironment(loop, network, store, provisioner, migrated.readConnectors());
    Coordinator coordinator = awaitStart(Coordinator.start(environment, consensus, seed, config));
    AdminService.listen(loop, network, coordinator);
    monitor.observeCoordinator(coordinator);
    ControlMessage.View view =
        CoordinatorClient.fetchView(loop, network, options.getCoordinators()).join();
    pipelineOptions.checkResumable(view, workers.max());
    identity.storeClusterId(view.clusterId());
    migrated.deleteConnectors();
    // The store may hang, and a coordinator must run without it.
    Thread.ofPlatform()
        .name("store-check")
        .daemon()
        .start(() -> checkStore(store, view.clusterId()));
    return coordinator;
  }

  /** Ends the process if {@code store} has the metadata of another cluster. */
  private static void checkStore(ObjectStore store, String clusterId) {
    try {
      String owner = new MetadataStore(store).findClusterId().orElse(clusterId);
      if (!owner.equals(clusterId)) {
        Failures.halt(
            new ConfigurationException(
                "--store belongs to cluster %s, but --coordinators names cluster %s"
                    .formatted(owner, clusterId)));
      }
    } catch (IOException | UncheckedIOException failure) {
      LOG.warn("Cannot check that --store belongs to this cluster: {}", failure.toString());
    }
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
