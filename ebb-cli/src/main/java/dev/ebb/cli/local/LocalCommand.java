package dev.ebb.cli.local;

import static dev.ebb.cli.local.ClusterDirectory.HOST;

import dev.ebb.admin.AdminServer;
import dev.ebb.admin.UploadRoutes;
import dev.ebb.admin.monitoring.MonitoringRoutes;
import dev.ebb.cli.config.ArgumentsFile;
import dev.ebb.cli.config.ConfigFile;
import dev.ebb.cli.credentials.CredentialsOption;
import dev.ebb.cli.migration.DataMigration;
import dev.ebb.cli.options.DataDirectoryLock;
import dev.ebb.cli.options.Failures;
import dev.ebb.cli.options.MemoryOptions;
import dev.ebb.cli.options.PipelineOptions;
import dev.ebb.cli.options.Ports;
import dev.ebb.cli.options.ScalingOptions;
import dev.ebb.cli.options.ScalingOptions.WorkerRange;
import dev.ebb.cli.options.StoreOptions;
import dev.ebb.cli.options.TaskOptions;
import dev.ebb.cli.sql.SqlScript;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CoordinatorClient;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.system.FileOperations;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.state.objects.DirectoryObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ebb local}. */
@Command(name = "local", description = "Run a cluster on this machine, one process per node.")
@SuppressWarnings("NullAway.Init") // picocli sets the required options, the mixins and the spec.
public final class LocalCommand implements Callable<Integer> {
  private static final long READY_POLL_MS = 250;
  private static final Duration NOTICE_INTERVAL = Duration.ofSeconds(30);

  /** The options that nodes get in a computed form, or not at all. They get the rest as given. */
  private static final Set<String> SUPERVISOR_OPTIONS =
      Set.of(
          ConfigFile.OPTION_NAME,
          "--sql",
          "--data",
          "--port",
          "--http-port",
          "--cpus",
          "--memory",
          "--workers",
          "--min-workers",
          "--max-workers");

  @Spec private CommandSpec spec;

  @Mixin private PipelineOptions pipelineOptions;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "The cluster's files. An existing cluster resumes from them.")
  private Path dataDirectory;

  @Option(names = "--port", description = "The Kafka bootstrap port. Default: ${DEFAULT-VALUE}.")
  private int kafkaPort = 9092;

  @Option(names = "--http-port", description = "The admin API's port. Default: ${DEFAULT-VALUE}.")
  private int httpPort = 8080;

  @Mixin private ScalingOptions scalingOptions;

  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      converter = CpuSetConverter.class,
      description = "Pin each worker to one of these CPUs, such as 0-15. Default: no pinning.")
  private @Nullable CpuSet cpuSet;

  @Mixin private MemoryOptions memoryOptions;

  @Mixin
  @SuppressWarnings("UnusedVariable") // The nodes get it as given.
  private TaskOptions taskOptions;

  @Mixin private StoreOptions storeOptions;
  @Mixin private CredentialsOption security;
  @Mixin private DataMigration migration;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int cpuCount =
        cpuSet != null ? cpuSet.cpus().size() : Runtime.getRuntime().availableProcessors();
    WorkerRange workers = scalingOptions.getWorkerRange(cpuCount);
    var _ = scalingOptions.getPrices(); // Refuses a wrong one before any node starts.
    Ports.checkRange("--port", kafkaPort, 1);
    Ports.checkRange("--http-port", httpPort, 0);
    if (cpuSet != null) {
      cpuSet.checkAvailable();
    }
    var directory = new ClusterDirectory(dataDirectory.toAbsolutePath().normalize());
    SqlScript script = pipelineOptions.readScript().orElse(null);
    byte[] plan = script == null ? null : script.compileFirstPlan();
    DataDirectoryLock.acquire(directory.root()).close(); // Explains an unusable directory.
    ObjectStore store = openStore(directory);
    if (!migration.migrateIfNeeded(directory.root(), directory.readClusterIdFiles(), store)) {
      return 0;
    }
    try (var _ = DataDirectoryLock.acquire(directory.root())) {
      var arguments = new ArrayList<>(createSharedArguments(directory, workers));
      if (script != null) {
        // A node may restart after the user has edited the script for a deploy.
        arguments.add("--sql=" + Files.writeString(directory.getScriptFile(), script.text()));
        arguments.add("--sql-plan=" + Files.write(directory.getPlanFile(), plan));
      }
      var commands =
          new NodeCommandFactory(
              directory,
              directory.loadCoordinators(),
              workers.min(),
              kafkaPort,
              ArgumentsFile.writeArguments(directory.getArgumentsFile(), arguments));
      runCluster(commands, store);
    }
    return 0;
  }

  private void runCluster(NodeCommandFactory commands, ObjectStore store)
      throws IOException, InterruptedException {
    var coordinators = new CoordinatorList(commands.coordinators());
    try (var loop = new NettyEventLoop("admin", Failures::halt);
        var network =
            new NettyNetwork(loop, new Address(HOST, 0), HOST, security.getCredentials());
        var admin =
            new AdminServer(
                new Address(HOST, httpPort),
                loop,
                network,
                coordinators,
                security.createAccessPolicy(HOST));
        var supervisor = new Supervisor(commands, network.getAddress(), cpuSet)) {
      ProvisioningServer.listen(loop, network, supervisor);
      CoordinatorClient.followLeader(loop, network, coordinators);
      admin.addRoutes(UploadRoutes.createRoutes(store));
      admin.addRoutes(MonitoringRoutes.createRoutes(new ClusterMonitor(loop, admin)));
      Runtime.getRuntime().addShutdownHook(new Thread(supervisor::close));
      for (NodeId node : listInitialNodes(commands)) {
        supervisor.startNode(node);
      }
      int version = awaitReady(admin, supervisor).pipeline().version();
      if (version > 1) {
        System.out.println(PipelineOptions.describeResumedVersion(version));
      }
      System.out.printf(
          "ready kafka=%s admin=%s data=%s%n",
          new Address(HOST, kafkaPort), admin.getUrl(), commands.directory().root());
      // From here on a failed start is only retried, since the other nodes are serving clients.
      while (true) {
        Failures.report(supervisor.getStartFailures().take());
      }
    }
  }

  /** Every node that was not released is needed again, since it holds log replicas. */
  private static Set<NodeId> listInitialNodes(NodeCommandFactory commands) throws IOException {
    var nodes = new TreeSet<>(commands.directory().listNodes());
    if (nodes.isEmpty()) {
      IntStream.rangeClosed(1, commands.minWorkers()).mapToObj(NodeId::new).forEach(nodes::add);
    }
    nodes.addAll(commands.coordinators().keySet());
    return nodes;
  }

  private ObjectStore openStore(ClusterDirectory directory) throws IOException {
    return storeOptions.hasLocation()
        ? storeOptions.openStore()
        : new DirectoryObjectStore(
            FileOperations.createPrivateDirectory(directory.getStoreDirectory()));
  }

  private static ClusterStatus awaitReady(AdminServer admin, Supervisor supervisor)
      throws InterruptedException {
    long noticeNanos = System.nanoTime() + NOTICE_INTERVAL.toNanos();
    while (true) {
      if (System.nanoTime() - noticeNanos >= 0) {
        noticeNanos += NOTICE_INTERVAL.toNanos();
        System.err.println("the cluster is still starting; logs/ under --data has the reason");
      }
      var failure = supervisor.getStartFailures().poll(READY_POLL_MS, TimeUnit.MILLISECONDS);
      if (failure != null) {
        throw failure;
      }
      Optional<ClusterStatus> status = admin.fetchStatus().filter(ClusterStatus::isReady);
      if (status.isPresent()) {
        return status.get();
      }
    }
  }

  private List<String> createSharedArguments(ClusterDirectory directory, WorkerRange workers) {
    var arguments = new ArrayList<String>();
    for (OptionSpec option : spec.options()) {
      if (!SUPERVISOR_OPTIONS.contains(option.longestName())) {
        for (String value : option.originalStringValues()) {
          boolean isBareFlag = option.typeInfo().isBoolean() && value.isEmpty();
          arguments.add(option.longestName() + (isBareFlag ? "" : "=" + value));
        }
      }
    }
    arguments.add("--min-workers=" + workers.min());
    arguments.add("--max-workers=" + workers.max());
    arguments.add(
        "--memory=" + memoryOptions.getCacheBytes(workers.max(), /* hasCoordinator= */ false));
    if (!storeOptions.hasLocation()) {
      arguments.add("--store=" + directory.getStoreDirectory());
    }
    return arguments;
  }

  static final class CpuSetConverter implements ITypeConverter<CpuSet> {
    @Override
    public CpuSet convert(String text) {
      return CpuSet.parse(text);
    }
  }
}
