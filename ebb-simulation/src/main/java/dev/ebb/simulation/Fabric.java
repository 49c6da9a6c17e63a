package dev.ebb.simulation;

import dev.ebb.cluster.io.Cancellable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The hosts, the links between them, and the observers of their messages. */
final class Fabric {
  private final Scheduler scheduler;
  private final Map<String, SimulatedNetwork> networks = new HashMap<>();
  private final Map<List<String>, Link> links = new HashMap<>();
  private final List<Consumer<Transmission>> observers = new ArrayList<>();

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

  Link getLink(String sourceHost, String targetHost) {
    return links.computeIfAbsent(
        List.of(sourceHost, targetHost), _ -> new Link(scheduler, sourceHost, targetHost));
  }

  Cancellable addObserver(Consumer<Transmission> observer) {
    observers.add(observer);
    return () -> observers.remove(observer);
  }

  /** Adds a sent message to the trace, and shows it to the observers. */
  void recordMessage(Link link, Object message, byte[] frame) {
    scheduler.addToTrace(Arrays.hashCode(frame));
    for (Consumer<Transmission> observer : observers) {
      observer.accept(new Transmission(link.sourceHost, link.targetHost, message));
    }
  }
}
