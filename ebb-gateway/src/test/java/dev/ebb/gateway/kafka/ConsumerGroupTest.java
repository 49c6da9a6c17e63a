package dev.ebb.gateway.kafka;

import static dev.ebb.gateway.kafka.FakeCluster.OUTPUT;
import static dev.ebb.gateway.kafka.FakeCluster.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the real KafkaConsumer and Admin against the group coordinators of two gateways. */
@Timeout(60)
class ConsumerGroupTest {
  private static final String GROUP = "group";
  private static final TopicPartition OUTPUT_0 = new TopicPartition(OUTPUT, 0);

  @RegisterExtension final FakeCluster cluster = new FakeCluster();

  private final List<KafkaConsumer<String, String>> consumers = new ArrayList<>();
  private final List<String> values = new ArrayList<>();

  @AfterEach
  void closeConsumers() {
    consumers.forEach(KafkaConsumer::close);
  }

  static List<Map<String, ?>> listAssignors() {
    return List.of(
        Map.of("partition.assignment.strategy", RangeAssignor.class.getName()),
        Map.of("partition.assignment.strategy", CooperativeStickyAssignor.class.getName()),
        Map.of("group.protocol", "consumer"),
        Map.of("group.protocol", "consumer", "group.remote.assignor", "range"));
  }

  @ParameterizedTest
  @MethodSource("listAssignors")
  void sharesPartitionsAndResumesFromCommittedOffsets(Map<String, ?> assignor) {
    var settings = new HashMap<String, Object>(assignor);
    settings.put("enable.auto.commit", true);
    var first = subscribe(settings);
    appendAndReceive("a");
    var second = subscribe(settings);
    pollUntil(() -> first.assignment().size() == 2 && second.assignment().size() == 2);
    appendAndReceive("b");

    consumers.remove(first);
    first.close();
    appendAndReceive("c");
    assertThat(second.assignment()).hasSize(PARTITION_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void keepsItsGenerationWhenTheCoordinatorMoves(String protocol) throws Exception {
    var consumer =
        subscribe(
            Map.of(
                "group.protocol",
                protocol,
                "bootstrap.servers",
                "127.0.0.1:" + cluster.getPort(1)));
    appendAndReceive("a");
    int generation = consumer.groupMetadata().generationId();
    try (var admin = createAdmin()) {
      cluster.removeWorker(
          admin.describeConsumerGroups(List.of(GROUP)).all().get().get(GROUP).coordinator().id());
    }

    appendAndReceive("b");
    consumer.commitSync();
    assertThat(consumer.committed(Set.of(OUTPUT_0)).get(OUTPUT_0).offset()).isEqualTo(2);
    assertThat(consumer.groupMetadata().generationId()).isEqualTo(generation);
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void keepsConsumingButCannotCommitWithoutALeader(String protocol) {
    var consumer = subscribe(Map.of("group.protocol", protocol));
    appendAndReceive("a");
    cluster.updateCatalog(catalog -> catalog.setHasLeader(false));
    assertThatThrownBy(() -> consumer.commitSync(Duration.ofMillis(200)))
        .isInstanceOf(TimeoutException.class);
    appendAndReceive("b");

    cluster.updateCatalog(catalog -> catalog.setHasLeader(true));
    consumer.commitSync();
  }

  @Test
  void refusesTheCommitOfAnExpiredMember() {
    var stalled = subscribe(Map.of("session.timeout.ms", 1000, "max.poll.interval.ms", 1000));
    appendAndReceive("a");
    consumers.remove(stalled);
    try (stalled) {
      var replacement = subscribe(Map.of("max.poll.interval.ms", 2000));
      pollUntil(() -> replacement.assignment().size() == PARTITION_COUNT);

      assertThatThrownBy(() -> stalled.commitSync(Map.of(OUTPUT_0, new OffsetAndMetadata(1))))
          .isInstanceOf(CommitFailedException.class);
    }
  }

  @Test
  void resumesAtTheCommittedOffsetsOfAMemberThatNeverLeft() {
    var crashed = subscribe(Map.of("session.timeout.ms", 1000));
    appendAndReceive("committed");
    crashed.commitSync();
    appendAndReceive("uncommitted");
    consumers.remove(crashed);
    crashed.close(
        CloseOptions.groupMembershipOperation(
            CloseOptions.GroupMembershipOperation.REMAIN_IN_GROUP));

    subscribe(Map.of());
    pollUntil(() -> values.size() >= PARTITION_COUNT);
    assertThat(values).hasSize(PARTITION_COUNT).containsOnly("uncommitted");
  }

  @Test
  void fencesTheEarlierOfTwoStaticMembers() {
    subscribe(Map.of("group.instance.id", "instance"));
    appendAndReceive("a");
    subscribe(Map.of("group.instance.id", "instance"));

    assertThatThrownBy(() -> pollUntil(() -> false)).isInstanceOf(FencedInstanceIdException.class);
  }

  @Test
  void letsAnAdministratorResetAndDeleteOnlyAnEmptyGroup() throws Exception {
    var consumer = subscribe(Map.of());
    appendAndReceive("a");
    consumer.commitSync();
    var reset = Map.of(OUTPUT_0, new OffsetAndMetadata(0, "reset"));
    try (var admin = createAdmin()) {
      assertThat(admin.listGroups().all().get()).map(GroupListing::groupId).containsExactly(GROUP);
      assertThat(admin.describeConsumerGroups(List.of(GROUP)).all().get().get(GROUP).members())
          .singleElement()
          .satisfies(
              member -> assertThat(member.assignment().topicPartitions()).hasSize(PARTITION_COUNT));
      assertThatThrownBy(admin.alterConsumerGroupOffsets(GROUP, reset).all()::get).isNotNull();
      assertThatThrownBy(admin.deleteConsumerGroups(List.of(GROUP)).all()::get)
          .hasCauseInstanceOf(GroupNotEmptyException.class);

      consumers.removeFirst().close();
      admin.alterConsumerGroupOffsets(GROUP, reset).all().get();
      assertThat(admin.listConsumerGroupOffsets(GROUP).partitionsToOffsetAndMetadata().get())
          .hasSize(PARTITION_COUNT)
          .containsAllEntriesOf(reset);
      admin.deleteConsumerGroups(List.of(GROUP)).all().get();
      assertThat(admin.listGroups().all().get()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"classic, consumer", "consumer, classic"})
  void changesItsProtocolInARollingRestart(String earlierProtocol, String laterProtocol) {
    var earlier = subscribe(Map.of("group.protocol", earlierProtocol, "enable.auto.commit", true));
    appendAndReceive("a");
    var later = subscribe(Map.of("group.protocol", laterProtocol));
    later.poll(Duration.ofSeconds(1));
    appendAndReceive("b");
    assertThat(later.assignment()).isEmpty();

    consumers.remove(earlier);
    earlier.close();
    appendAndReceive("c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void matchesNoInputTopicByAPattern(String protocol) {
    var consumer = subscribe(Map.of("group.protocol", protocol));
    consumer.unsubscribe();
    if (protocol.equals("classic")) {
      consumer.subscribe(Pattern.compile(".*"));
    } else {
      consumer.subscribe(new SubscriptionPattern(".*"));
    }
    appendAndReceive("a");
    assertThat(consumer.assignment())
        .contains(OUTPUT_0)
        .noneMatch(each -> each.topic().equals(FakeCluster.INPUT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"(", "((a{1000}){1000}){1000}"})
  void refusesAnInvalidOrHugePattern(String pattern) {
    var consumer = subscribe(Map.of("group.protocol", "consumer"));
    consumer.unsubscribe();
    consumer.subscribe(new SubscriptionPattern(pattern));
    assertThatThrownBy(() -> pollUntil(() -> false)).isInstanceOf(InvalidRegularExpression.class);
  }

  @Test
  void keepsAStaticMembersPartitionsThroughItsRestart() throws Exception {
    Map<String, ?> settings = Map.of("group.protocol", "consumer", "group.instance.id", "static");
    var first = subscribe(settings);
    var other = subscribe(Map.of("group.protocol", "consumer"));
    pollUntil(() -> first.assignment().size() == 2 && other.assignment().size() == 2);
    Set<TopicPartition> partitions = first.assignment();
    consumers.remove(first);
    first.close();

    var successor = subscribe(settings);
    pollUntil(() -> !successor.assignment().isEmpty());
    assertThat(successor.assignment()).isEqualTo(partitions);
    assertThatThrownBy(
            () -> other.commitSync(Map.of(partitions.iterator().next(), new OffsetAndMetadata(0))))
        .isInstanceOf(CommitFailedException.class);
    try (var admin = createAdmin()) {
      assertThat(admin.describeConsumerGroups(List.of(GROUP)).all().get().get(GROUP).members())
          .map(member -> member.assignment().topicPartitions())
          .containsExactlyInAnyOrder(partitions, other.assignment());
    }
  }

  @Test
  void explainsWhyItCreatesNoTopic() {
    try (var admin = createAdmin()) {
      var results =
          admin
              .createTopics(
                  List.of(new NewTopic(OUTPUT, 1, (short) 1), new NewTopic("other", 1, (short) 1)))
              .values();
      assertThatThrownBy(results.get(OUTPUT)::get).hasCauseInstanceOf(TopicExistsException.class);
      assertThatThrownBy(results.get("other")::get)
          .hasCauseInstanceOf(PolicyViolationException.class)
          .hasMessageContaining("defined by its pipeline");
    }
  }

  private KafkaConsumer<String, String> subscribe(Map<String, ?> settings) {
    var config = new HashMap<String, Object>(settings);
    config.putAll(Map.of("group.id", GROUP, "auto.offset.reset", "earliest"));
    if (!"consumer".equals(settings.get("group.protocol"))) {
      config.put("heartbeat.interval.ms", 50);
    }
    config.putIfAbsent("enable.auto.commit", false);
    var consumer = cluster.createConsumer(config);
    consumer.subscribe(List.of(OUTPUT));
    consumers.add(consumer);
    return consumer;
  }

  private Admin createAdmin() {
    return Admin.create(Map.of("bootstrap.servers", "127.0.0.1:" + cluster.getPort(0)));
  }

  /** Appends {@code value} to every partition, and expects to receive nothing else. */
  private void appendAndReceive(String value) {
    IntStream.range(0, PARTITION_COUNT)
        .forEach(index -> cluster.appendValues(index, List.of(value)));
    pollUntil(() -> values.size() >= PARTITION_COUNT);
    assertThat(values).hasSize(PARTITION_COUNT).containsOnly(value);
    values.clear();
  }

  private void pollUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      for (var consumer : consumers) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(10))) {
          values.add(record.value());
        }
      }
    }
  }
}
