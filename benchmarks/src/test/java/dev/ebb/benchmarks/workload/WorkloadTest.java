package dev.ebb.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.ebb.benchmarks.reference.Alert;
import dev.ebb.benchmarks.reference.FenceIndex;
import dev.ebb.benchmarks.reference.TruckReference;
import dev.ebb.benchmarks.testing.TelemetryParser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadTest {
  private static final int TRUCK_COUNT = 2_000;
  private static final Workload WORKLOAD = createWorkload(4);
  private static final List<Event> EVENTS = replayAll(WORKLOAD);
  private static final List<Event.Position> POSITIONS = selectEvents(Event.Position.class);

  @Test
  void dependsOnlyOnTheSeed() {
    assertThat(replayTruck(createWorkload(4), 7)).isEqualTo(replayTruck(WORKLOAD, 7));
    assertThat(replayTruck(createWorkload(5), 7)).isNotEqualTo(replayTruck(WORKLOAD, 7));
  }

  @Test
  void followsTheRateProfile() {
    for (int second = 0; second < 60; second += 10) {
      double expected =
          WORKLOAD.getProfile().getCountAt(second + 10) - WORKLOAD.getProfile().getCountAt(second);
      assertThat((double) selectPositions(second, second + 10).count())
          .isCloseTo(expected, withinPercentage(4));
    }
  }

  @Test
  void hasAHotSetThatMoves() {
    Map<Integer, Long> early = countByTruck(selectPositions(0, 15));
    Map<Integer, Long> late = countByTruck(selectPositions(45, 60));
    var hottest = Collections.max(early.entrySet(), Map.Entry.comparingByValue());
    double meanCount = (double) selectPositions(0, 15).count() / TRUCK_COUNT;

    assertThat(hottest.getValue() / meanCount)
        .isCloseTo(Math.sqrt(TRUCK_COUNT) / 2, withinPercentage(10));
    assertThat(Collections.max(late.entrySet(), Map.Entry.comparingByValue()).getKey())
        .isNotEqualTo(hottest.getKey());
  }

  @Test
  void uploadsBufferedPositionsAtOnce() {
    Map<List<Long>, Long> uploadSizes =
        POSITIONS.stream()
            .filter(
                position ->
                    getSendMillis(position) - (position.timestamp() - Workload.START_TIMESTAMP)
                        > 30_000)
            .collect(
                Collectors.groupingBy(
                    position -> List.of((long) position.truck(), getSendMillis(position)),
                    Collectors.counting()));

    assertThat(Collections.max(uploadSizes.values())).isBetween(100L, 1_000L);
  }

  @Test
  void containsEveryKindOfRecord() {
    assertThat(selectEvents(Event.Assignment.class)).hasSizeGreaterThan(TRUCK_COUNT + 100);
    assertThat(selectEvents(Event.Leg.class)).hasSizeGreaterThan(2 * TRUCK_COUNT + 100);
    assertThat(selectEvents(Event.Invalid.class))
        .isNotEmpty()
        .allMatch(
            invalid -> TelemetryParser.parseEvent("0", invalid.value()) instanceof Event.Invalid);
  }

  @Test
  void raisesEveryAlertTypeOnAboutOnePercentOfPositions() {
    var fences = new FenceIndex(WORKLOAD.getFences());
    var references = new HashMap<Integer, TruckReference>();
    var types = new ArrayList<Alert.Type>();
    for (Event event : EVENTS) {
      TruckReference reference =
          references.computeIfAbsent(event.truck(), id -> new TruckReference(id, fences));
      switch (event) {
        case Event.Position position ->
            reference.applyPosition(position).alerts().forEach(alert -> types.add(alert.type()));
        case Event.Assignment assignment -> reference.applyAssignment(assignment);
        case Event.Leg leg -> reference.applyLeg(leg);
        case Event.Invalid _ -> {}
      }
    }

    assertThat(EnumSet.copyOf(types))
        .isEqualTo(EnumSet.complementOf(EnumSet.of(Alert.Type.LOW_SCORE)));
    assertThat((double) types.size() / POSITIONS.size()).isBetween(0.007, 0.014);
  }

  @Test
  void writesFencesWithoutLoss(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("fences.geojson");
    FenceFile.writeFences(WORKLOAD.getFences(), file);

    assertThat(TelemetryParser.parseFences(file))
        .hasSize(TRUCK_COUNT / 20)
        .isEqualTo(WORKLOAD.getFences());
  }

  private static Workload createWorkload(long seed) {
    return new Workload(
        seed, TRUCK_COUNT, 2, Duration.ZERO, RateProfile.parse("0:8000,30:16000,60:6000"));
  }

  private static List<Event> replayAll(Workload workload) {
    return workload
        .getTruckIds()
        .mapToObj(truck -> replayTruck(workload, truck))
        .flatMap(List::stream)
        .toList();
  }

  private static List<Event> replayTruck(Workload workload, int truck) {
    var events = new ArrayList<Event>();
    workload.replayTruck(truck, events::add);
    return events;
  }

  private static <T> List<T> selectEvents(Class<T> type) {
    return EVENTS.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private static Stream<Event.Position> selectPositions(int startSeconds, int endSeconds) {
    return POSITIONS.stream()
        .filter(
            position ->
                getSendMillis(position) / 1_000 >= startSeconds
                    && getSendMillis(position) / 1_000 < endSeconds);
  }

  private static Map<Integer, Long> countByTruck(Stream<Event.Position> positions) {
    return positions.collect(Collectors.groupingBy(Event::truck, Collectors.counting()));
  }

  private static long getSendMillis(Event.Position position) {
    return WORKLOAD.getSendMillis(position.truck(), position.timestamp());
  }
}
