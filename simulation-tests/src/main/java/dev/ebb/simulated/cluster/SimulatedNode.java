package dev.ebb.simulated.cluster;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.CoordinatorClient;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.coordinator.Coordinator;
import dev.ebb.coordinator.CoordinatorConfig;
import dev.ebb.coordinator.CoordinatorEnvironment;
import dev.ebb.coordinator.provision.StandbyPoolProvisioner;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.log.replica.LogReplica;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.SimulatedDisk;
import dev.ebb.worker.Worker;
import dev.ebb.worker.WorkerEnvironment;
import dev.ebb.worker.topic.ClientObserver;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.warmup.WarmUpRunner;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One machine, and the process that runs its roles. When fenced, it joins again. */
public final class SimulatedNode {
  /** Batches are lists of messages, since the simulation has no Kafka clients. */
  public static final Codec<List<Message>> BATCH_CODEC = Codecs.ofList(Message.CODEC);

  public static final Duration RECORD_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration REJOIN_DELAY = Duration.ofMillis(10);

  private final SimulatedCluster cluster;
  private final Machine machine;
  private final NodeId id;
  private final boolean isCoordinator;
  private final boolean isWorker;
  private @Nullable Coordinator coordinator;
  private @Nullable Worker worker;
  private @Nullable PipelineVersions versions;
  private @Nullable WarmUpRunner warmUpRunner;
  private boolean isRunning;
  private long processId;
  private int clientBlockCount;
  private boolean areClientsStalled;
  private boolean areClientsDisconnected;
  private int moveCount;

  SimulatedNode(SimulatedCluster cluster, NodeId id, boolean isCoordinator, boolean isWorker) {
    this.cluster = cluster;
    this.id = id;
    this.isCoordinator = isCoordinator;
    this.isWorker = isWorker;
    machine = cluster.getSimulation().addMachine(id.toString());
  }

  public NodeId getId() {
    return id;
  }

  public String getZone() {
    return "zone-" + id.value() % cluster.getConfig().zoneCount();
  }

  public Machine getMachine() {
    return machine;
  }

  public boolean isCoordinator() {
    return isCoordinator;
  }

  public boolean isWorker() {
    return isWorker;
  }

  public SimulatedDisk getLogDisk() {
    return machine.getDisk("log");
  }

  public SimulatedDisk getStateDisk() {
    return machine.getDisk("state");
  }

  /** Gives the workers of later starts a warm-up, as in a new JVM. */
  public void setWarmUpRunner(WarmUpRunner runner) {
    warmUpRunner = runner;
  }

  /** Drops the requests of producers and consumers, until the result is cancelled. */
  public Cancellable blockClients() {
    clientBlockCount++;
    return () -> clientBlockCount--;
  }

  /** Lets requests time out within their clients, as on a starved host, although the path works. */
  public void stallClients() {
    areClientsStalled = true;
  }

  /** Closes the clients' connections and refuses new ones, as a firewall or a dead proxy does. */
  public void disconnectClients() {
    areClientsDisconnected = true;
  }

  /** Returns the path that {@link #blockClients} interrupts. */
  public ClientObserver.Path getClientPath() {
    return new ClientObserver.Path() {
      @Override
      public Cancellable startProbes() {
        return () -> {};
      }

      @Override
      public boolean isInterrupted() {
        return clientBlockCount > 0;
      }
    };
  }

  /** Has later starts report other IP addresses, as a replaced pod does. */
  public void changeIpAddresses() {
    moveCount++;
  }

  /** Starts the process, unless it is running. */
  public void start() {
    if (!isRunning) {
      isRunning = true;
      processId++;
      if (isCoordinator) {
        startCoordinator();
      }
      versions =
          isWorker ? cluster.loadVersions(machine.getLoop(), id.value() % 2 == 0 ? 2 : 1) : null;
      EventLoop replicaLoop = machine.createLoop();
      replicaLoop.execute(() -> startReplica(replicaLoop));
    }
  }

  /** Ends the process by {@code termination}, such as {@link Machine#crash}. */
  public void stop(Consumer<Machine> termination) {
    isRunning = false;
    worker = null;
    coordinator = null;
    cluster.getConsensusGroup().removeMember(id);
    termination.accept(machine);
  }

  /** Runs {@code request} on the worker's loop. A node that is down never answers. */
  public void call(Consumer<TopicService> request) {
    callWorker(target -> request.accept(target.getTopicService()));
  }

  /** Like {@link #call}. A worker that does not know the partition yet never answers. */
  public void callPartition(
      TopicService.TopicDescriptor topic, int partition, Consumer<TopicService> request) {
    if (clientBlockCount > 0 || areClientsStalled || areClientsDisconnected) {
      return;
    }
    call(
        service -> {
          service.getClientObserver().onBytesReceived(getClientPath());
          if (service.getTopics().stream()
              .anyMatch(
                  known ->
                      known.name().equals(topic.name()) && partition < known.partitionCount())) {
            request.accept(service);
          }
        });
  }

  /** Returns the leader that the gateway on {@code service} would name, or null. */
  public static TopicService.@Nullable Leader findAdvertisedLeader(
      TopicService service, TopicService.TopicDescriptor topic, int partition) {
    TopicService.Leader owner = service.getLeader(topic, partition);
    return owner == null
        ? null
        : service.getDetours().chooseLeader(topic, partition, owner, service::getBrokers);
  }

  /** Runs {@code request} on this node's {@code service}, or forwards it as its gateway would. */
  public void serveRequest(
      TopicService service,
      TopicService.TopicDescriptor topic,
      int partition,
      Consumer<TopicService> request) {
    TopicService.Leader leader = findAdvertisedLeader(service, topic, partition);
    TopicService.Leader owner = service.getLeader(topic, partition);
    if (leader != null
        && owner != null
        && !leader.equals(owner)
        && leader.broker().node().equals(id)) {
      cluster.getNode(owner.broker().node()).call(request);
    } else {
      request.accept(service);
    }
  }

  /** Like {@link #call}, for the worker's other services. */
  public void callWorker(Consumer<Worker> request) {
    machine
        .getLoop()
        .execute(
            () -> {
              if (worker != null) {
                request.accept(worker);
              }
            });
  }

  /** Marks the pipeline's instances as the watchdog does when it ends a call that has timed out. */
  public void abandonCall() {
    callWorker(
        _ ->
            Objects.requireNonNull(versions).listGraphs().forEach(StageGraph::recordAbandonedCall));
  }

  @Override
  public String toString() {
    return id.toString();
  }

  public @Nullable Coordinator getCoordinator() {
    return coordinator;
  }

  /** It is never synced, and so outlasts a kill of the process, but no crash of the machine. */
  private SimulatedDisk getMemoryDisk() {
    return machine.getDisk("memory");
  }

  private void startCoordinator() {
    EventLoop loop = machine.createLoop();
    var environment =
        new CoordinatorEnvironment(
            loop,
            machine.getNetwork(),
            cluster.getSimulation().getObjectStore(),
            new StandbyPoolProvisioner(loop, Duration.ofMillis(200), /* coordinators= */ Set::of));
    loop.whenSucceeded(
        Coordinator.start(
            environment,
            cluster.getConsensusGroup().createMember(id, machine, loop),
            cluster::getSeed,
            new CoordinatorConfig(
                    cluster.getConfig().minWorkerCount(),
                    cluster.getConfig().workerCount(),
                    Duration.ofMillis(300))
                .withStandbys(cluster.getConfig().keepsStandbys())),
        started -> coordinator = started);
  }

  private void startReplica(EventLoop replicaLoop) {
    Incarnation incarnation = createIncarnation();
    var replica =
        new LogReplica(
            replicaLoop, machine.getNetwork(), getLogDisk(), getMemoryDisk(), incarnation);
    joinCluster(incarnation, replica, replicaLoop);
  }

  private Incarnation createIncarnation() {
    return new Incarnation(id, machine.getLoop().getRandom().nextLong());
  }

  private void joinCluster(Incarnation incarnation, LogReplica replica, EventLoop replicaLoop) {
    EventLoop loop = machine.getLoop();
    Network network = machine.getNetwork();
    Runnable rejoin =
        () ->
            replicaLoop.schedule(
                REJOIN_DELAY,
                () -> {
                  replica.stopServing();
                  Incarnation next = createIncarnation();
                  replica.serveIncarnation(next);
                  joinCluster(next, replica, replicaLoop);
                });
    loop.whenComplete(
        CoordinatorClient.join(
            loop,
            network,
            new CoordinatorList(cluster.listCoordinatorAddresses()),
            createDescriptor(incarnation),
            !isCoordinator),
        control -> {
          replica.startCollection(loop, control);
          serveUntilFenced(control, replicaLoop, rejoin);
        },
        _ -> rejoin.run());
  }

  private void serveUntilFenced(
      CoordinatorClient control, EventLoop replicaLoop, Runnable onStopped) {
    var listener =
        new ControlPlane.Listener() {
          @Override
          public void onFenced() {
            if (worker != null) {
              worker.close();
              worker = null;
            }
            control.close();
            onStopped.run();
          }
        };
    if (control.getSelf().status() == Member.Status.FENCED) {
      listener.onFenced();
      return;
    }
    if (versions != null) {
      worker = new Worker(createEnvironment(replicaLoop), control, versions, warmUpRunner);
    }
    control.addListener(listener);
  }

  private WorkerEnvironment createEnvironment(EventLoop replicaLoop) {
    EventLoop loop = machine.getLoop();
    return new WorkerEnvironment(
        loop,
        machine.getNetwork(),
        /* isSingleMachine= */ false,
        getStateDisk(),
        cluster.getSimulation().getObjectStore(),
        payload -> BATCH_CODEC.decode(new Decoder(payload)),
        cluster.getConfig().cacheBytes(),
        () -> CpuTime.ofLoop(loop.getBusyNanos()),
        Map::of,
        cluster.getConfig().relayThresholdScale(),
        replicaLoop,
        RECORD_TIMEOUT,
        cluster.getConfig().checkpointInterval(),
        /* isWarmUp= */ false);
  }

  private NodeDescriptor createDescriptor(Incarnation incarnation) {
    Address address = machine.getNetwork().getAddress();
    return new NodeDescriptor(
        incarnation,
        isCoordinator,
        address,
        isWorker ? address : null,
        getZone(),
        /* processId= */ 1, // As in a container.
        "",
        isWorker ? cluster.getConfig().cacheBytes() : 0,
        1L << 40,
        /* isPreemptible= */ false,
        /* parent= */ null,
        Revision.LATEST.getNumber(),
        /* networkIdentity= */ Integer.toString(moveCount),
        /* processNonce= */ processId);
  }
}
