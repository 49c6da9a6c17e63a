package dev.ebb.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The links between the hosts, and the partitions that interrupt them. */
final class Fabric {
  private static final long LINK_DELAY_NANOS = 100_000;

  private record Link(String sourceHost, String targetHost) {}

  private final Scheduler scheduler;
  private final Map<String, SimulatedNetwork> networks = new HashMap<>();
  private final Set<Link> partitionedLinks = new HashSet<>();
  private final List<Runnable> heldArrivals = new ArrayList<>();

  Fabric(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Creates the network of a new process on {@code host}, in place of the previous one. */
  SimulatedNetwork attach(String host) {
    var network = new SimulatedNetwork(host, this, scheduler.getRandom().split());
    networks.put(host, network);
    return network;
  }

  @Nullable SimulatedNetwork findNetwork(String host) {
    return networks.get(host);
  }

  void partition(String firstHost, String secondHost) {
    partitionedLinks.add(new Link(firstHost, secondHost));
    partitionedLinks.add(new Link(secondHost, firstHost));
  }

  void heal() {
    partitionedLinks.clear();
    heldArrivals.forEach(arrival -> scheduler.schedule(drawLinkDelay(), arrival));
    heldArrivals.clear();
  }

  /** Runs {@code arrival} after a link delay, once no partition separates the two hosts. */
  void transmit(String sourceHost, String targetHost, Runnable arrival) {
    scheduler.schedule(drawLinkDelay(), () -> arrive(new Link(sourceHost, targetHost), arrival));
  }

  private void arrive(Link link, Runnable arrival) {
    if (partitionedLinks.contains(link)) {
      heldArrivals.add(() -> arrive(link, arrival));
    } else {
      arrival.run();
    }
  }

  private long drawLinkDelay() {
    return scheduler.drawDelay(LINK_DELAY_NANOS);
  }
}
