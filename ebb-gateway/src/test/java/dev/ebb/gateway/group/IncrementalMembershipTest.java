package dev.ebb.gateway.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.catalog.CatalogAnswer;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.kafka.FakeCatalog;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs model clients against a group that loses responses, and moves between workers. */
class IncrementalMembershipTest {
  private static final List<TopicDescriptor> TOPICS =
      List.of(new TopicDescriptor("a", false, 7), new TopicDescriptor("b", false, 5));
  private static final Duration REBALANCE_TIMEOUT = Duration.ofSeconds(20);

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addMachine("worker").getLoop();
  private final FakeCatalog catalog = new FakeCatalog();
  private final List<Client> clients = IntStream.range(0, 4).mapToObj(Client::new).toList();
  private Group group = loadGroup();

  private final class Client {
    final MemberIdentity identity;
    int epoch;
    boolean isWaiting;
    boolean isFullRequestDue = true;
    Set<TopicPartition> assigned = Set.of();
    Set<TopicPartition> reading = Set.of();

    Client(int index) {
      identity = new MemberIdentity("member-" + index, null);
    }

    void sendHeartbeat(boolean isResponseLost) {
      if (!isWaiting) {
        isWaiting = true;
        sendRequest(
            epoch,
            answer ->
                acceptAnswer(
                    isResponseLost
                        ? new IncrementalMembership.Answer(Errors.NETWORK_EXCEPTION)
                        : answer));
      }
    }

    void leaveGroup() {
      if (!isWaiting) {
        acceptAnswer(new IncrementalMembership.Answer(Errors.UNKNOWN_MEMBER_ID));
        sendRequest(-1, _ -> {});
      }
    }

    void releasePartitions() {
      reading = assigned;
    }

    private void sendRequest(int sentEpoch, Consumer<IncrementalMembership.Answer> callback) {
      Integer timeoutMs = isFullRequestDue ? (int) REBALANCE_TIMEOUT.toMillis() : null;
      List<String> names = isFullRequestDue ? List.of("a", "b") : null;
      group
          .selectIncremental()
          .orElseThrow()
          .acceptHeartbeat(
              new Heartbeat(identity, sentEpoch, "", "", timeoutMs, names, null, null, reading),
              TOPICS,
              callback);
    }

    private void acceptAnswer(IncrementalMembership.Answer answer) {
      isWaiting = false;
      isFullRequestDue = answer.error() != Errors.NONE;
      if (answer.error() == Errors.UNKNOWN_MEMBER_ID
          || answer.error() == Errors.FENCED_MEMBER_EPOCH) {
        epoch = 0;
        assigned = reading = Set.of();
      } else if (answer.error() == Errors.NONE) {
        epoch = answer.epoch();
        if (answer.assignment() != null) {
          assigned = answer.assignment();
          reading = Set.copyOf(Stream.concat(reading.stream(), assigned.stream()).toList());
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void neverGivesAPartitionTwoReadersAndEndsBalanced(long seed) {
    RandomGenerator random = new Random(seed);
    for (int step = 0; step < 3000; step++) {
      Client client = clients.get(random.nextInt(clients.size()));
      switch (random.nextInt(16)) {
        case 0 -> client.leaveGroup();
        case 1 -> moveGroup();
        case 2, 3 -> catalog.setChangesDelayed(random.nextBoolean());
        case 4, 5, 6 -> client.releasePartitions();
        default -> client.sendHeartbeat(/* isResponseLost= */ random.nextInt(8) == 0);
      }
      simulation.runFor(Duration.ofMillis(1));
      assertThat(listReadPartitions()).doesNotHaveDuplicates();
    }

    catalog.setChangesDelayed(false);
    runRounds(clients, Duration.ofSeconds(10));
    assertThat(listReadPartitions()).hasSize(12).doesNotHaveDuplicates();
    assertThat(clients).allMatch(client -> client.reading.size() == 3);
    assertThat(group.getState()).isEqualTo(Group.State.STABLE);
  }

  @Test
  void movesOnlyThePartitionsOfASilentMemberAfterItsSessionTimeout() {
    runRounds(clients, Duration.ofSeconds(10));
    List<Client> others = clients.subList(1, 4);
    Set<TopicPartition> kept = others.getFirst().reading;

    runRounds(others, IncrementalMember.SESSION_TIMEOUT.minusSeconds(3));
    assertThat(others).allMatch(client -> client.reading.size() == 3);
    runRounds(others, Duration.ofSeconds(8));
    assertThat(others).allMatch(client -> client.reading.size() == 4);
    assertThat(others.getFirst().reading).containsAll(kept);
  }

  @Test
  void removesAMemberThatReleasesNoPartitionWithinItsRebalanceTimeout() {
    Client blocked = clients.getFirst();
    runRounds(List.of(blocked), Duration.ofSeconds(2));
    for (int second = 0; blocked.epoch > 0; second++) {
      assertThat(second).isLessThan(25);
      blocked.sendHeartbeat(false);
      runRounds(clients.subList(1, 2), Duration.ofSeconds(1));
      assertThat(second >= 20 || clients.get(1).reading.isEmpty()).isTrue();
    }
    assertThat(clients.get(1).reading).hasSize(12);
  }

  @Test
  void removesASilentMemberAlthoughTheGroupKeepsMoving() {
    runRounds(clients, Duration.ofSeconds(10));
    List<Client> others = clients.subList(1, 4);
    List<Integer> epochs = others.stream().map(client -> client.epoch).toList();

    for (int moveCount = 0; moveCount < 6; moveCount++) {
      moveGroup();
      runRounds(others, Duration.ofSeconds(11));
      assertThat(moveCount >= 4 || others.getFirst().reading.size() == 3).isTrue();
    }

    assertThat(others).allMatch(client -> client.reading.size() == 4);
    assertThat(others).map(client -> client.epoch).isEqualTo(epochs);
  }

  @Test
  void givesAMemberThatHasReturnedItsWholeSessionAfterAMove() {
    runRounds(clients, Duration.ofSeconds(10));
    List<Client> others = clients.subList(1, 4);
    runRounds(others, Duration.ofSeconds(40));
    runRounds(clients, Duration.ofSeconds(2));
    moveGroup();
    runRounds(others, Duration.ofSeconds(40));

    assertThat(others).allMatch(client -> client.reading.size() == 3);
  }

  /** Applications often keep committing the last offsets of partitions that they have lost. */
  @Test
  void storesOnlyTheOwnPartitionsOfACommit() {
    Client first = clients.getFirst();
    runRounds(List.of(first), Duration.ofSeconds(2));
    Set<TopicPartition> all = first.reading;
    assertThat(commitOffsets(first, all, _ -> 5)).isEqualTo(Errors.NONE);
    runRounds(clients, Duration.ofSeconds(10));
    moveGroup();
    Client second = clients.get(1);
    assertThat(commitOffsets(second, second.reading, _ -> 7)).isEqualTo(Errors.NONE);

    assertThat(commitOffsets(first, all, each -> first.reading.contains(each) ? 8 : 5))
        .isEqualTo(Errors.NONE);
    assertThat(commitOffsets(first, all, _ -> 9)).isEqualTo(Errors.STALE_MEMBER_EPOCH);
    assertThat(catalog.loadGroup("group").join().group().offsets())
        .map(CommittedOffset::offset)
        .containsExactlyInAnyOrder(9L, 9L, 9L, 7L, 7L, 7L, 5L, 5L, 5L, 5L, 5L, 5L);
  }

  private Errors commitOffsets(
      Client client, Set<TopicPartition> partitions, ToLongFunction<TopicPartition> offsets) {
    var result = new CompletableFuture<Errors>();
    group.commitOffsets(
        client.identity,
        client.epoch,
        partitions.stream()
            .map(
                each ->
                    new CommittedOffset(
                        each.topic(), each.partition(), offsets.applyAsLong(each), ""))
            .toList(),
        result::complete);
    return simulation.await(result);
  }

  private void runRounds(List<Client> active, Duration duration) {
    for (long second = 0; second < duration.toSeconds(); second++) {
      active.forEach(Client::releasePartitions);
      active.forEach(client -> client.sendHeartbeat(false));
      simulation.runFor(Duration.ofSeconds(1));
      if (group.isClosed()) {
        moveGroup();
      }
      group.tick();
    }
  }

  private List<TopicPartition> listReadPartitions() {
    return clients.stream().flatMap(client -> client.reading.stream()).toList();
  }

  private void moveGroup() {
    group.close();
    group = loadGroup();
  }

  private Group loadGroup() {
    CatalogAnswer.Group stored = catalog.loadGroup("group").join();
    return new Group(loop, catalog, stored.group(), stored.renumbering());
  }
}
