package dev.ebb.simulated.cluster;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.simulation.Simulation;
import dev.ebb.simulation.Transmission;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Counts the messages between different machines, from its creation until it is closed. */
public final class TrafficMeter implements AutoCloseable {
  private final Map<String, Long> countsByType = new TreeMap<>();
  private final Map<String, Long> countsByHost = new HashMap<>();
  private final Map<String, Set<String>> handoffPeersByHost = new HashMap<>();
  private final Cancellable observation;

  public TrafficMeter(Simulation simulation) {
    observation = simulation.observeMessages(this::countMessage);
  }

  /** Returns the counts by names such as {@code RelayMessage.Bundle}. */
  public Map<String, Long> getCountsByType() {
    return countsByType;
  }

  /** Returns the messages that {@code node} has sent or received. */
  public long getMessageCount(SimulatedNode node) {
    return countsByHost.getOrDefault(node.getMachine().getHost(), 0L);
  }

  /** Returns the most machines with which any one has exchanged handoffs, relayed ones too. */
  public int getMaxHandoffPeerCount() {
    return handoffPeersByHost.values().stream().mapToInt(Set::size).max().orElse(0);
  }

  @Override
  public void close() {
    observation.cancel();
  }

  private void countMessage(Transmission transmission) {
    String source = transmission.sourceHost();
    String target = transmission.targetHost();
    if (source.equals(target)) {
      return;
    }
    Class<?> type = transmission.message().getClass();
    String protocol = type.getNestHost().getSimpleName();
    countsByType.merge(protocol + "." + type.getSimpleName(), 1L, Long::sum);
    countsByHost.merge(source, 1L, Long::sum);
    countsByHost.merge(target, 1L, Long::sum);
    if (protocol.equals("HandoffMessage") || protocol.equals("RelayMessage")) {
      handoffPeersByHost.computeIfAbsent(source, _ -> new HashSet<>()).add(target);
      handoffPeersByHost.computeIfAbsent(target, _ -> new HashSet<>()).add(source);
    }
  }
}
