package dev.ebb.benchmarks.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.benchmarks.testing.MockProducers;
import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Point;
import dev.ebb.benchmarks.workload.RateProfile;
import dev.ebb.benchmarks.workload.Workload;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;

class GeneratorTest {
  private static final Workload WORKLOAD =
      new Workload(
          3, 600, 2, Duration.ofSeconds(2), RateProfile.ofConstant(1_500, Duration.ofSeconds(28)));

  @Test
  void slicesTogetherSendEachTruckOnceAndInOrder() throws Exception {
    var histories =
        new ArrayList<>(MockProducers.recordSlice(WORKLOAD, new Generator.Slice(0, 2), 3));
    histories.addAll(MockProducers.recordSlice(WORKLOAD, new Generator.Slice(1, 2), 2));

    var sentByTruck = new HashMap<Integer, List<Object>>();
    for (List<ProducerRecord<byte[], byte[]>> history : histories) {
      var eventsByTruck =
          history.stream()
              .map(MockProducers::parseRecord)
              .collect(
                  Collectors.groupingBy(
                      Event::truck,
                      Collectors.mapping(GeneratorTest::toValue, Collectors.toList())));
      assertThat(Collections.disjoint(sentByTruck.keySet(), eventsByTruck.keySet())).isTrue();
      sentByTruck.putAll(eventsByTruck);
    }

    assertThat(sentByTruck).hasSize(600);
    sentByTruck.forEach(
        (truck, sent) -> {
          var expected = new ArrayList<Object>();
          WORKLOAD.replayTruck(truck, event -> expected.add(toValue(event)));
          assertThat(sent).isEqualTo(expected);
        });
  }

  @Test
  void eachProducerWritesToItsShareOfThePartitions() throws Exception {
    for (var history : MockProducers.recordSlice(WORKLOAD, Generator.Slice.ALL, 4)) {
      assertThat(
              history.stream()
                  .map(
                      record ->
                          BuiltInPartitioner.partitionForKey(
                              record.key(), MockProducers.PARTITION_COUNT))
                  .distinct())
          .hasSize(MockProducers.PARTITION_COUNT / 4);
    }
  }

  @Test
  void sendsInTheOrderOfTheTimesFromWhichLatencyCounts() throws Exception {
    List<MockProducer<byte[], byte[]>> producers = MockProducers.createProducers(1, true);
    try (var generator =
        new Generator(WORKLOAD, Generator.Slice.ALL, producers, /* usesAllPartitions= */ false)) {
      generator.sendLoad(MockProducers.createExpiredClock());

      List<Long> sendTimes =
          producers.getFirst().history().stream()
              .map(MockProducers::parseRecord)
              .flatMap(
                  event ->
                      event instanceof Event.Position position
                          ? Stream.of(position)
                          : Stream.empty())
              .map(position -> WORKLOAD.getSendMillis(position.truck(), position.timestamp()))
              .toList();
      assertThat(sendTimes).isSorted().allMatch(millis -> millis >= 0 && millis < 30_000);
      long timedPositionCount = sendTimes.stream().filter(millis -> millis >= 2_000).count();
      assertThat(generator.getTimedEventCount())
          .isBetween(timedPositionCount, timedPositionCount + 100);
    }
  }

  @Test
  void failsIfASendFails() {
    List<MockProducer<byte[], byte[]>> producers = MockProducers.createProducers(1, false);
    try (var generator =
        new Generator(WORKLOAD, Generator.Slice.ALL, producers, /* usesAllPartitions= */ false)) {
      // On this clock the load takes 30 s, so the send fails long before the final flush.
      var clock = new LoadClock(Instant.now());
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                while (!producers.getFirst().errorNext(new KafkaException("delivery timed out"))) {
                  Thread.yield();
                }
              });

      assertThatThrownBy(() -> generator.sendLoad(clock)).hasRootCauseMessage("delivery timed out");
    }
  }

  @Test
  void padsSmallAndNegativeCoordinates() {
    var position =
        new Event.Position(17, 991, 1_767_225_600_123L, new Point(5, -70), 4, 271, 1_302);

    assertThat(new EventEncoder().encodeValue(position))
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(
            "{\"truck\":17,\"seq\":991,\"ts\":1767225600123,\"lat\":0.000005,\"lon\":-0.000070,\"speed\":0.4,\"heading\":271,\"waypoint\":1302}");
  }

  /** A leg's waypoints are a function, which has no value equality. */
  private static Object toValue(Event event) {
    return event instanceof Event.Leg leg
        ? List.of(
            leg.leg(),
            IntStream.range(0, Event.Leg.WAYPOINT_COUNT).mapToObj(leg.waypoints()).toList())
        : event;
  }
}
