package dev.ebb.simulated.fault;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.SimulatedDisk;
import dev.ebb.simulation.SimulatedObjectStore;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects faults, each of which ends after its duration or at {@link #repairAll}. The calls return
 * at once, so faults overlap.
 */
public final class Faults {
  /** A duration that only {@link #repairAll} ends. */
  public static final Duration UNTIL_REPAIRED = Duration.ofDays(1);

  private static final Logger LOG = LoggerFactory.getLogger(Faults.class);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final Set<Runnable> repairs = new LinkedHashSet<>();
  private int objectStoreOutageCount;

  public Faults(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
  }

  public void repairAll() {
    List.copyOf(repairs).forEach(Runnable::run);
  }

  /** Ends the process, or cuts the machine's power, and starts it again after {@code downtime}. */
  public void crashNode(SimulatedNode node, Duration downtime) {
    int kind = random.nextInt(4);
    node.stop(
        kind == 0 ? Machine::kill : kind == 1 ? Machine::crash : Machine::crashWithTornWrites);
    if (kind == 3) {
      // A machine without power resets no connection until it is back.
      partitionNode(node, cluster.listNodes(_ -> true), downtime);
    }
    register("crash of " + node, downtime, node::start);
  }

  /** Cuts the power between a write and its sync, if the node has one within {@code downtime}. */
  void crashDuringSync(SimulatedNode node, Duration downtime) {
    register(
        "wait for a sync on " + node, downtime, () -> node.getMachine().crashDuringNextSync(null));
    node.getMachine()
        .crashDuringNextSync(
            () -> {
              node.stop(Machine::crashWithTornWrites);
              register("crash of " + node + " during a sync", downtime, node::start);
            });
  }

  public void pauseNode(SimulatedNode node, Duration duration) {
    node.getMachine().pause();
    register("pause of " + node, duration, node.getMachine()::resume);
  }

  /** Alternately pauses {@code node} for {@code pause}, and lets it run for as long. */
  public void flapNode(SimulatedNode node, Duration pause, Duration duration) {
    Runnable cycle = () -> pauseNode(node, pause);
    register(
        "flapping of " + node,
        duration,
        cluster.getLoop().schedulePeriodically(pause.multipliedBy(2), cycle)::cancel);
    cycle.run();
  }

  /** Holds the traffic between {@code node} and {@code peers} in both directions. */
  public void partitionNode(SimulatedNode node, List<SimulatedNode> peers, Duration duration) {
    blockLinks(List.of(node), peers, duration);
    blockLinks(peers, List.of(node), duration);
  }

  /** Holds the traffic from {@code sources} to {@code targets}. */
  public void blockLinks(
      List<SimulatedNode> sources, List<SimulatedNode> targets, Duration duration) {
    changeLinks("block", sources, targets, duration, simulation::blockLink);
  }

  /** Lets only small messages pass from {@code sources} to {@code targets}. */
  public void blockLargePackets(
      List<SimulatedNode> sources, List<SimulatedNode> targets, Duration duration) {
    changeLinks("loss of large packets", sources, targets, duration, simulation::blockLargePackets);
  }

  public void delayLinks(
      List<SimulatedNode> sources,
      List<SimulatedNode> targets,
      Duration maxDelay,
      Duration duration) {
    changeLinks(
        "delay of up to " + maxDelay,
        sources,
        targets,
        duration,
        (source, target) -> simulation.delayLink(source, target, maxDelay));
  }

  public void blockClients(SimulatedNode node, Duration duration) {
    register("block from the clients to " + node, duration, node.blockClients()::cancel);
  }

  void resetConnections(SimulatedNode node) {
    LOG.info("Resetting connections of {}", node);
    node.getMachine().resetConnections();
  }

  public void delayIo(SimulatedNode node, Duration maxDelay, Duration duration) {
    register(
        "I/O delay of up to " + maxDelay + " on " + node,
        duration,
        node.getMachine().delayIo(maxDelay)::cancel);
  }

  public void shiftClock(SimulatedNode node, Duration offset, Duration duration) {
    node.getMachine().shiftClock(offset);
    register(
        "clock jump of " + offset + " on " + node,
        duration,
        () -> node.getMachine().shiftClock(offset.negated()));
  }

  void fillDisks(SimulatedNode node, Duration duration) {
    List<SimulatedDisk> disks = List.of(node.getLogDisk(), node.getStateDisk());
    int selection = random.nextInt(3);
    for (SimulatedDisk disk : selection < 2 ? List.of(disks.get(selection)) : disks) {
      disk.setFull(true);
      register("full disk on " + node, duration, () -> disk.setFull(false));
    }
  }

  void failObjectStore(Duration duration) {
    SimulatedObjectStore store = simulation.getObjectStore();
    if (random.nextInt(3) == 0) {
      store.setLosingResponses(true);
      register("lost object store responses", duration, () -> store.setLosingResponses(false));
    } else {
      stopObjectStore(duration);
    }
  }

  public void stopObjectStore(Duration duration) {
    SimulatedObjectStore store = simulation.getObjectStore();
    objectStoreOutageCount++;
    store.setAvailable(false);
    register(
        "object store outage", duration, () -> store.setAvailable(--objectStoreOutageCount == 0));
  }

  private void changeLinks(
      String description,
      List<SimulatedNode> sources,
      List<SimulatedNode> targets,
      Duration duration,
      BiFunction<Machine, Machine, Cancellable> change) {
    var changes = new ArrayList<Cancellable>();
    for (SimulatedNode source : sources) {
      for (SimulatedNode target : targets) {
        if (!source.equals(target)) {
          changes.add(change.apply(source.getMachine(), target.getMachine()));
        }
      }
    }
    register(
        description + " from " + sources + " to " + targets,
        duration,
        () -> changes.forEach(Cancellable::cancel));
  }

  private void register(String description, Duration duration, Runnable repair) {
    LOG.info("Starting {} for {}", description, duration);
    var repairOnce =
        new Runnable() {
          @Override
          public void run() {
            if (repairs.remove(this)) {
              LOG.info("Ending {}", description);
              repair.run();
            }
          }
        };
    repairs.add(repairOnce);
    cluster.getLoop().schedule(duration, repairOnce);
  }
}
