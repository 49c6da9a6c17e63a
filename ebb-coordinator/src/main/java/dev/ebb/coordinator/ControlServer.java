package dev.ebb.coordinator;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Accepts subscriptions. It holds them while this coordinator does not lead, so that the nodes hear
 * from the winner of an election at once.
 */
final class ControlServer implements Receiver<ControlMessage>, AutoCloseable {
  /** A node renews its subscription well before this, so an older one has no node behind it. */
  private static final Duration SUBSCRIPTION_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final Consumer<ControlMessage.Subscribe> onSubscription;
  private final Map<Connection<ControlMessage>, Subscription> waiting = new LinkedHashMap<>();
  private final Set<Connection<ControlMessage>> subscribers = new LinkedHashSet<>();
  private final Supplier<Map<NodeId, Address>> coordinators;
  private final Cancellable listener;
  private final Cancellable timer;
  private @Nullable Sessions sessions;

  private record Subscription(ControlMessage.Subscribe message, long expiryNanos) {}

  /** Calls {@code onSubscription} before a subscription is served or held. */
  ControlServer(
      EventLoop loop,
      Network network,
      Supplier<Map<NodeId, Address>> coordinators,
      Consumer<ControlMessage.Subscribe> onSubscription) {
    this.coordinators = coordinators;
    this.loop = loop;
    this.onSubscription = onSubscription;
    this.listener = network.listen(ControlMessage.PROTOCOL, loop, this);
    this.timer = loop.schedulePeriodically(SUBSCRIPTION_TIMEOUT, this::expireSubscriptions);
  }

  /** Passes the waiting subscriptions and all later messages to {@code leaderSessions}. */
  void startServing(Sessions leaderSessions) {
    announceCoordinators();
    sessions = leaderSessions;
    waiting.forEach(
        (connection, subscription) -> leaderSessions.onMessage(connection, subscription.message()));
    waiting.clear();
  }

  List<ControlMessage.Subscribe> listWaitingSubscriptions() {
    return waiting.values().stream().map(Subscription::message).toList();
  }

  void announceCoordinators() {
    var message = new ControlMessage.Coordinators(coordinators.get());
    subscribers.forEach(connection -> connection.send(message));
  }

  void stopServing() {
    sessions = null;
  }

  @Override
  public void onMessage(Connection<ControlMessage> connection, ControlMessage message) {
    if (message instanceof ControlMessage.Subscribe subscribe) {
      subscribers.add(connection);
      connection.send(new ControlMessage.Coordinators(coordinators.get()));
      onSubscription.accept(subscribe);
    }
    if (sessions != null) {
      sessions.onMessage(connection, message);
    } else if (message instanceof ControlMessage.Subscribe subscribe) {
      long expiryNanos = loop.getNanoTime() + SUBSCRIPTION_TIMEOUT.toNanos();
      waiting.put(connection, new Subscription(subscribe, expiryNanos));
    }
  }

  @Override
  public void onClose(Connection<ControlMessage> connection) {
    waiting.remove(connection);
    if (sessions != null) {
      sessions.onClose(connection);
    }
  }

  @Override
  public void close() {
    timer.cancel();
    listener.cancel();
  }

  private void expireSubscriptions() {
    subscribers.removeIf(connection -> !connection.isOpen());
    for (var iterator = waiting.entrySet().iterator(); iterator.hasNext(); ) {
      var entry = iterator.next();
      if (entry.getValue().expiryNanos() - loop.getNanoTime() < 0) {
        entry.getKey().close();
        iterator.remove();
      }
    }
  }
}
