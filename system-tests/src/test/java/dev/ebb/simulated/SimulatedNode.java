package dev.ebb.simulated;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.CoordinatorClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.log.LogReplica;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.Worker;
import dev.ebb.worker.WorkerEnvironment;
import dev.ebb.worker.deploy.Topology;
import dev.ebb.worker.topic.TopicService;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker and its log replica on a simulated machine. When fenced, it joins again. */
final class SimulatedNode {
  /** Batches are lists of messages, since the simulation has no Kafka clients. */
  static final Codec<List<Message>> BATCH_CODEC = Codecs.ofList(Message.CODEC);

  /** Small enough that the test pipelines spill and evict. */
  private static final long CACHE_BYTES = 8 << 20;

  private final Simulation simulation;
  private final Machine machine;
  private final NodeId id;
  private final Address coordinator;
  private final Topology topology;
  private @Nullable Worker worker;

  SimulatedNode(Simulation simulation, NodeId id, Address coordinator, Topology topology) {
    this.simulation = simulation;
    this.id = id;
    this.coordinator = coordinator;
    this.topology = topology;
    machine = simulation.addMachine(id.toString());
  }

  Machine getMachine() {
    return machine;
  }

  void start() {
    EventLoop loop = machine.getLoop();
    Network network = machine.getNetwork();
    var incarnation = new Incarnation(id, simulation.getRandom().nextLong());
    var replica = new LogReplica(loop, network, machine.getDisk("log"), incarnation);
    var descriptor =
        new NodeDescriptor(
            incarnation,
            false,
            network.getAddress(),
            network.getAddress(),
            "",
            0,
            "",
            CACHE_BYTES,
            1L << 40);
    loop.whenSucceeded(
        CoordinatorClient.join(loop, network, List.of(coordinator), descriptor, true),
        control -> {
          replica.startCollection(loop, control);
          var environment =
              new WorkerEnvironment(
                  loop,
                  network,
                  machine.getDisk("state"),
                  simulation.getObjectStore(),
                  payload -> BATCH_CODEC.decode(new Decoder(payload)),
                  CACHE_BYTES,
                  loop::getBusyNanos);
          var started = new Worker(environment, control, topology);
          worker = started;
          control.addListener(
              new ControlPlane.Listener() {
                @Override
                public void onFenced() {
                  worker = null;
                  started.close();
                  replica.close();
                  control.close();
                  loop.schedule(Duration.ofMillis(100), SimulatedNode.this::start);
                }
              });
        });
  }

  void crash() {
    worker = null;
    machine.crash();
  }

  /** Runs {@code request} on the worker's loop. A node that is down never answers. */
  void call(Consumer<TopicService> request) {
    machine
        .getLoop()
        .execute(
            () -> {
              if (worker != null) {
                request.accept(worker.getTopicService());
              }
            });
  }
}
