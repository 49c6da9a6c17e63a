package dev.ebb.cluster.control;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlMessage.Heartbeat;
import dev.ebb.cluster.control.ControlMessage.Subscribe;
import dev.ebb.cluster.control.ControlMessage.Update;
import dev.ebb.cluster.control.ControlMessage.View;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.HistoryPosition;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session with the leading coordinator, and never delivers an older state than before. The
 * session keeps this process's clock and its list of coordinators current.
 *
 * <p>While the leader is lost or silent, it subscribes at all coordinators and adopts the first
 * that answers. A silent session stays open meanwhile, since the leader takes a closed connection
 * for a crash.
 */
final class LeaderConnection implements AutoCloseable {
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);

  // Timeouts count heartbeat periods, so that a pause of this node does not expire them.
  private static final int LEADER_TIMEOUT_PERIODS = 3;
  private static final int CANDIDATE_TIMEOUT_PERIODS = 6;

  private final EventLoop loop;
  private final Network network;
  private final CoordinatorList coordinators;
  private final @Nullable Incarnation incarnation;
  private final Consumer<ControlMessage> consumer;
  private final Map<Address, Session> candidates = new LinkedHashMap<>();
  private final Cancellable timer;
  private @Nullable Session leader;
  private @Nullable HistoryPosition position;
  private boolean isClosed;

  LeaderConnection(
      EventLoop loop,
      Network network,
      CoordinatorList coordinators,
      @Nullable Incarnation incarnation,
      Consumer<ControlMessage> consumer) {

    this.loop = loop;
    this.network = network;
    this.coordinators = coordinators;
    this.incarnation = incarnation;
    this.consumer = consumer;
    this.timer = new AlignedTimer(loop, ControlMessage.HEARTBEAT_INTERVAL, this::sendHeartbeat);
    loop.execute(this::searchLeader);
  }

  /** Sends {@code message} to the leader, or discards it if there is none. */
  void send(ControlMessage message) {
    if (leader != null) {
      leader.connection.send(message);
    }
  }

  boolean isLeaderResponsive() {
    return leader != null && leader.silentPeriods < LEADER_TIMEOUT_PERIODS;
  }

  @Override
  public void close() {
    isClosed = true;
    timer.cancel();
    closeCandidates();
    closeLeader();
  }

  private void sendHeartbeat() {
    if (leader != null) {
      if (isLeaderResponsive()) {
        leader.sendHeartbeat();
      }
      leader.silentPeriods++;
    }
    for (Session candidate : List.copyOf(candidates.values())) {
      // A connection attempt or a subscription can be lost without a notification.
      if (++candidate.silentPeriods >= CANDIDATE_TIMEOUT_PERIODS) {
        candidates.remove(candidate.address);
        searchLeader();
        candidate.connection.close();
      }
    }
    searchLeader();
  }

  private boolean isCurrent(HistoryPosition offered) {
    return position == null
        || (offered.clusterId().equals(position.clusterId())
            && offered.version() >= position.version());
  }

  private void applyUpdate(Update update) {
    position = update.position();
    coordinators.findWitness().ifPresent(witness -> witness.recordPosition(update.position()));
    if (update.timeBounds() != null) {
      loop.getClusterClock().applyBounds(update.timeBounds());
    }
  }

  private void searchLeader() {
    if (!isClosed && !isLeaderResponsive()) {
      coordinators
          .listContacts()
          .forEach(address -> candidates.computeIfAbsent(address, Session::new));
    }
  }

  private void closeCandidates() {
    candidates.values().forEach(candidate -> candidate.connection.close());
    candidates.clear();
  }

  private void closeLeader() {
    if (leader != null) {
      leader.connection.close();
      leader = null;
    }
  }

  private final class Session implements Receiver<ControlMessage> {
    final Address address;
    final Connection<ControlMessage> connection;
    Map<NodeId, Address> namedCoordinators = Map.of();
    int silentPeriods;

    Session(Address address) {
      this.address = address;
      this.connection = network.connect(address, ControlMessage.PROTOCOL, loop, this);
      connection.send(
          new Subscribe(
              incarnation,
              coordinators.findWitness().map(PositionWitness::getPosition).orElse(position)));
    }

    void sendHeartbeat() {
      connection.send(new Heartbeat(loop.getClusterClock().getSystemTimeMs()));
    }

    @Override
    public void onMessage(Connection<ControlMessage> source, ControlMessage message) {
      if (message instanceof ControlMessage.Coordinators(var addresses)) {
        namedCoordinators = addresses;
        if (equals(leader)) {
          coordinators.applyAnnouncement(addresses);
        } else {
          coordinators.addContacts(addresses.values());
        }
        return;
      }
      // A deposed leader's view is ignored, and its session expires as a candidate.
      if (message instanceof View view
          && isCurrent(view.content().position())
          && candidates.remove(address, this)) {
        closeLeader();
        leader = this;
        coordinators.applyAnnouncement(namedCoordinators);
        applyUpdate(view.content());
        sendHeartbeat(); // The answer to a join must have time bounds.
      }
      if (!equals(leader)) {
        return;
      }
      if (message instanceof Update update) {
        applyUpdate(update);
      }
      silentPeriods = 0;
      closeCandidates();
      consumer.accept(message);
    }

    @Override
    public void onClose(Connection<ControlMessage> source) {
      if (equals(leader)) {
        leader = null;
        searchLeader();
      } else if (candidates.remove(address, this)) {
        loop.schedule(RECONNECT_DELAY, LeaderConnection.this::searchLeader);
      }
    }
  }
}
