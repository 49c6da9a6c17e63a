package dev.ebb.simulated.fault;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Simulation;
import dev.ebb.simulation.Transmission;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Stops the simulation at a message, so that a fault can hit one step of a protocol. */
final class Triggers {
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private Triggers() {}

  /** Returns after the action that sends a matching message, or with nothing after a timeout. */
  static Optional<Transmission> runUntilMessage(
      SimulatedCluster cluster, Predicate<Transmission> matches) {
    Simulation simulation = cluster.getSimulation();
    var result = new CompletableFuture<Optional<Transmission>>();
    Cancellable observation =
        simulation.observeMessages(
            sent -> {
              if (!result.isDone() && matches.test(sent)) {
                result.complete(Optional.of(sent));
              }
            });
    cluster.getLoop().schedule(TIMEOUT, () -> result.complete(Optional.empty()));
    Optional<Transmission> match = simulation.await(result);
    observation.cancel();
    return match;
  }

  /** Compares by name, since the messages of most protocols are private to their packages. */
  static boolean hasType(Transmission sent, String simpleName) {
    return sent.message().getClass().getSimpleName().equals(simpleName);
  }

  static SimulatedNode getNode(SimulatedCluster cluster, String host) {
    return cluster.listNodes(node -> node.getMachine().getHost().equals(host)).getFirst();
  }
}
