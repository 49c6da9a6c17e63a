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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the floor of a coordinator that has just started: a position that is at least the one that
 * it had before, whatever its disk says now. Each vote and each acknowledgement that it may have
 * forgotten went to a candidate or a leader, so their positions bound its own. If its {@link
 * LocalWitness} confirms its disk, it needs only a majority.
 */
final class PeerProbe implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A connection that is silent for this many polls is replaced. */
  private static final int POLLS_UNTIL_RECONNECT = 30;

  /**
   * A member that does not answer may be a candidate that holds a forgotten vote. After this many
   * polls, which is three election timeouts, it has given up or a quorum knows its term.
   */
  private static final int POLLS_UNTIL_QUORUM_SUFFICES = 50;

  private final EventLoop loop;
  private final Network network;
  private final ClusterIdentity identity;
  private final NodeId self;
  private final LocalWitness witness;
  private final Configuration stored;
  private final Supplier<Map<NodeId, Address>> contacts;
  private final Consumer<RaftPosition> onFloor;

  /** The other members, and the contacts. */
  private final List<Peer> peers = new ArrayList<>();

  private final Cancellable poller;

  /** That of the most current log so far. The member's own may be as old as its disk. */
  private Configuration configuration;

  private int pollCount;

  /** The members as of a log's position. */
  record Configuration(RaftPosition position, Map<NodeId, Address> members, long generation) {
    boolean isBehind(Configuration other) {
      return generation == other.generation
          ? position.isLogBehind(other.position)
          : generation < other.generation;
    }
  }

  /**
   * Starts to query the other members, and calls {@code onFloor} once.
   *
   * @param contacts nodes that may have replaced the stored members. Their answers count only once
   *     a more current log names them.
   */
  PeerProbe(
      EventLoop loop,
      Network network,
      NodeId self,
      Configuration stored,
      Supplier<Map<NodeId, Address>> contacts,
      LocalWitness witness,
      ClusterIdentity identity,
      Consumer<RaftPosition> onFloor) {
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.witness = witness;
    this.identity = identity;
    this.onFloor = onFloor;
    this.contacts = contacts;
    this.stored = stored;
    configuration = stored;
    witness.verifyDisk(stored.position());
    poller = loop.schedulePeriodically(POLL_INTERVAL, this::poll);
    updatePeers();
  }

  Map<NodeId, Address> getMembers() {
    return configuration.members();
  }

  Configuration getConfiguration() {
    return configuration;
  }

  /** Returns why there is no floor yet. */
  String describeWait() {
    if (listClusterIds().distinct().count() > 1) {
      return listAnswers().stream()
          .map(answer -> answer.sender() + " has " + answer.clusterId())
          .collect(
              Collectors.joining(
                  ", ", "the cluster ids differ: it has " + identity.getClusterId() + ", ", ""));
    }
    Answer dissenter = findBootstrapConflict();
    if (dissenter != null) {
      return "its --coordinators lists %s, but that of %s lists %s"
          .formatted(getMembers().keySet(), dissenter.sender(), dissenter.members().keySet());
    }
    if (hasSeveralGenerations()) {
      return "some Raft logs are from before 'ebb recover', and their nodes need an empty --data;"
          + " the generations are "
          + listGenerations();
    }
    return "its disk may be old, and it has no answer from "
        + peers.stream()
            .filter(peer -> peer.answer == null && (peer.isMember() || isAwaitingContacts()))
            .map(peer -> peer.node)
            .toList();
  }

  @Override
  public void close() {
    poller.cancel();
    peers.forEach(Peer::disconnect);
  }

  private void poll() {
    pollCount++;
    updatePeers();
    peers.forEach(Peer::sendQuery);
    finishIfDecided();
  }

  private void finishIfDecided() {
    List<Answer> answers = listAnswers();
    List<String> clusterIds = listClusterIds().toList();
    if (clusterIds.stream().distinct().count() > 1) {
      // Logs of different clusters are not comparable, so the member in the minority has to stop.
      clusterIds.stream()
          .filter(id -> isQuorum(Collections.frequency(clusterIds, id)))
          .findFirst()
          .ifPresent(identity::checkClusterId);
      return;
    }
    RaftPosition floor =
        answers.stream()
            .map(Answer::position)
            .reduce(RaftPosition.INITIAL, RaftPosition::mergeWith);
    RaftPosition witnessedFloor = witness.findFloor();
    if (findBootstrapConflict() != null) {
      return;
    }
    if (witnessedFloor != null && isMember() && isQuorum(1 + countConfirmations(answers))) {
      finish(witnessedFloor, answers);
    } else if (hasSeveralGenerations() || isAwaitingContacts()) {
      return;
    } else if (answers.size() == peers.stream().filter(Peer::isMember).count()
        || ((pollCount >= POLLS_UNTIL_QUORUM_SUFFICES || !isMember())
            && hasLiveQuorum(answers, floor.term()))) {
      finish(floor, answers);
    }
  }

  private void finish(RaftPosition floor, List<Answer> answers) {
    close();
    for (Answer answer : answers) {
      Long token = answer.tokens().get(answer.sender());
      if (token != null
          && (answer.isVoter() || !witness.getTokens().containsKey(answer.sender()))) {
        witness.recordToken(answer.sender(), token);
      }
    }
    witness.recordFloor(floor);
    onFloor.accept(floor);
  }

  private void processAnswer(Answer answer) {
    long token = witness.getOwnToken();
    if (witness.findFloor() != null
        && getMembers().containsKey(answer.sender())
        && answer.tokens().getOrDefault(self, token) != token) {
      witness.invalidate(); // This id has run with another disk since.
      peers.forEach(Peer::disconnect);
      return;
    }
    var answered = new Configuration(answer.position(), answer.members(), answer.generation());
    if (configuration.isBehind(answered)
        && Stream.concat(listClusterIds(), Stream.ofNullable(answer.clusterId())).distinct().count()
            <= 1) {
      configuration = answered;
      updatePeers();
    }
    finishIfDecided();
  }

  /**
   * Without a leader among the members, a contact may know that they have changed. A sole member
   * has no other source, so its wait has no timeout.
   */
  private boolean isAwaitingContacts() {
    return (pollCount < POLLS_UNTIL_QUORUM_SUFFICES || (isMember() && isQuorum(1)))
        && listAnswers().stream().noneMatch(Answer::isLeader)
        && peers.stream().anyMatch(peer -> !peer.isMember() && peer.answer == null);
  }

  /** No floor can be derived until the earlier logs are discarded. See {@link ReplacedLog}. */
  private boolean hasSeveralGenerations() {
    return listGenerations().values().stream().distinct().count() > 1;
  }

  /** Omits empty logs, which can continue any generation. */
  private Map<NodeId, Long> listGenerations() {
    var generations = new TreeMap<NodeId, Long>();
    if (stored.position().hasEntries()) {
      generations.put(self, stored.generation());
    }
    for (Answer answer : listAnswers()) {
      if (answer.position().hasEntries()) {
        generations.put(answer.sender(), answer.generation());
      }
    }
    return generations;
  }

  private void updatePeers() {
    var missing = new TreeMap<>(contacts.get());
    missing.putAll(getMembers());
    missing.remove(self);
    for (Peer peer : List.copyOf(peers)) {
      Address address = missing.get(peer.node);
      if (address != null && (peer.answer != null || address.equals(peer.address))) {
        missing.remove(peer.node);
      } else {
        peer.disconnect();
        peers.remove(peer);
      }
    }
    missing.forEach(
        (node, address) -> {
          peers.add(new Peer(node, address));
          peers.getLast().sendQuery();
        });
  }

  /** Before the first entry, members with different lists could each elect a leader. */
  private @Nullable Answer findBootstrapConflict() {
    return configuration.position().hasEntries()
        ? null
        : listAnswers().stream()
            .filter(answer -> !answer.members().keySet().equals(getMembers().keySet()))
            .findFirst()
            .orElse(null);
  }

  /** A disk of another generation may reach the witness without having its entries. */
  private long countConfirmations(List<Answer> answers) {
    Long token = witness.getOwnToken();
    Map<NodeId, Long> generations = listGenerations();
    Long own = generations.get(self);
    return answers.stream()
        .filter(answer -> token.equals(answer.tokens().get(self)))
        .filter(answer -> own == null || own.equals(generations.getOrDefault(answer.sender(), own)))
        .count();
  }

  private boolean isMember() {
    return getMembers().containsKey(self);
  }

  /** The leader must be among them: it alone has every entry that this member acknowledged. */
  private boolean hasLiveQuorum(List<Answer> answers, long term) {
    return isQuorum(answers.stream().filter(Answer::isVoter).count())
        && answers.stream()
            .anyMatch(answer -> answer.isLeader() && answer.position().term() == term);
  }

  private boolean isQuorum(long memberCount) {
    return 2 * memberCount > getMembers().size();
  }

  private List<Answer> listAnswers() {
    return peers.stream()
        .filter(Peer::isMember)
        .flatMap(peer -> Stream.ofNullable(peer.answer))
        .toList();
  }

  private Stream<String> listClusterIds() {
    return Stream.concat(
        Stream.ofNullable(identity.getClusterId()),
        listAnswers().stream().flatMap(answer -> Stream.ofNullable(answer.clusterId())));
  }

  /** Another member or a contact, with its latest answer on the present connection. */
  private final class Peer implements Receiver<ProbeMessage> {
    final NodeId node;
    final Address address;
    @Nullable Connection<ProbeMessage> connection;
    @Nullable Answer answer;
    int silentPollCount;

    Peer(NodeId node, Address address) {
      this.node = node;
      this.address = address;
    }

    boolean isMember() {
      return getMembers().containsKey(node);
    }

    void sendQuery() {
      if (silentPollCount++ >= POLLS_UNTIL_RECONNECT) {
        disconnect();
      }
      if (connection == null) {
        connection = network.connect(address, ProbeMessage.PROTOCOL, loop, this);
        if (witness.findFloor() == null) {
          connection.send(new ProbeMessage.RegisterToken(self, witness.getOwnToken()));
        }
      }
      connection.send(new ProbeMessage.Query());
    }

    void disconnect() {
      if (connection != null) {
        connection.close();
      }
      connection = null;
      answer = null;
      silentPollCount = 0;
    }

    @Override
    public void onMessage(Connection<ProbeMessage> source, ProbeMessage message) {
      if (source.equals(connection)
          && message instanceof Answer latest
          && latest.sender().equals(node)) {
        answer = latest;
        silentPollCount = 0;
        processAnswer(latest);
      }
    }

    @Override
    public void onClose(Connection<ProbeMessage> source) {
      if (source.equals(connection)) {
        disconnect();
      }
    }
  }
}
