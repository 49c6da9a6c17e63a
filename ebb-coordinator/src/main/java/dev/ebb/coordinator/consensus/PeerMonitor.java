package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.coordinator.consensus.ProbeMessage.Answer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Queries the other members for as long as Raft runs, and keeps their tokens in the {@link
 * LocalWitness}. A {@link PeerProbe} misses those that are added later, or that it did not need.
 */
final class PeerMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int POLLS_UNTIL_RECONNECT = 6;

  private final EventLoop loop;
  private final Network network;
  private final NodeId self;
  private final LocalWitness witness;
  private final Supplier<Map<NodeId, Address>> members;
  private final Consumer<List<Answer>> onAnswers;
  private final Map<NodeId, Peer> peers = new TreeMap<>();
  private final Cancellable poller;

  /** Calls {@code onAnswers} after each answer, with the latest one of each connected member. */
  PeerMonitor(
      EventLoop loop,
      Network network,
      NodeId self,
      LocalWitness witness,
      Supplier<Map<NodeId, Address>> members,
      Consumer<List<Answer>> onAnswers) {
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.witness = witness;
    this.members = members;
    this.onAnswers = onAnswers;
    poller = loop.schedulePeriodically(POLL_INTERVAL, this::queryPeers);
  }

  void queryPeers() {
    var addresses = new TreeMap<>(members.get());
    addresses.remove(self);
    for (Peer peer : List.copyOf(peers.values())) {
      if (!peer.address.equals(addresses.get(peer.node))
          || peer.unansweredPollCount >= POLLS_UNTIL_RECONNECT) {
        peer.disconnect();
      }
    }
    addresses.forEach(
        (node, address) -> peers.computeIfAbsent(node, _ -> new Peer(node, address)).sendQuery());
  }

  @Override
  public void close() {
    poller.cancel();
    List.copyOf(peers.values()).forEach(Peer::disconnect);
  }

  /** One connection to a member, with at most one unanswered query. */
  private final class Peer implements Receiver<ProbeMessage> {
    final NodeId node;
    final Address address;
    final Connection<ProbeMessage> connection;
    @Nullable Answer answer;
    @Nullable Long tokenAtQuery;
    int unansweredPollCount;

    Peer(NodeId node, Address address) {
      this.node = node;
      this.address = address;
      connection = network.connect(address, ProbeMessage.PROTOCOL, loop, this);
    }

    void sendQuery() {
      if (unansweredPollCount++ == 0) {
        tokenAtQuery = witness.getTokens().get(node);
        connection.send(new ProbeMessage.Query());
      }
    }

    void disconnect() {
      peers.remove(node, this);
      connection.close();
    }

    @Override
    public void onMessage(Connection<ProbeMessage> source, ProbeMessage message) {
      if (!equals(peers.get(node))
          || !(message instanceof Answer latest)
          || !latest.sender().equals(node)) {
        return;
      }
      answer = latest;
      unansweredPollCount = 0;
      Long token = latest.tokens().get(node);
      // A token that was registered since the query is that of a later process than this answer's.
      if (latest.isVoter()
          && token != null
          && !token.equals(tokenAtQuery)
          && Objects.equals(witness.getTokens().get(node), tokenAtQuery)) {
        witness.recordToken(node, token);
      }
      onAnswers.accept(
          peers.values().stream().flatMap(peer -> Stream.ofNullable(peer.answer)).toList());
    }

    @Override
    public void onClose(Connection<ProbeMessage> source) {
      peers.remove(node, this);
    }
  }
}
