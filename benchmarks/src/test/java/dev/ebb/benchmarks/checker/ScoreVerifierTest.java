package dev.ebb.benchmarks.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.benchmarks.reference.FenceIndex;
import dev.ebb.benchmarks.reference.PositionResult;
import dev.ebb.benchmarks.reference.TruckReference;
import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.Point;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One driver with several trucks, whose every position is speeding and so worth one point. */
class ScoreVerifierTest {
  @Test
  void acceptsRandomInterleavings() {
    ListInput input = createInput(130, 270, 45);
    var random = new Random(1);
    for (int trial = 0; trial < 100; trial++) {
      List<Deque<Event>> queues = new ArrayList<>();
      input
          .getTruckIds()
          .forEach(
              truck -> {
                queues.add(new ArrayDeque<>());
                input.replayTruck(truck, queues.getLast()::add);
              });
      var interleaving = new ArrayList<Event>();
      while (!queues.isEmpty()) {
        Deque<Event> queue = queues.get(random.nextInt(queues.size()));
        for (int burst = random.nextInt(80); burst >= 0 && !queue.isEmpty(); burst--) {
          interleaving.add(queue.remove());
        }
        queues.removeIf(Deque::isEmpty);
      }
      assertThat(
              OutputRecord.verifyRecords(
                      input, SequentialEngine.processEvents(List.of(), interleaving))
                  .examples())
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"99, false", "100, true", "101, false"})
  void allowsOnePositionForADriverWithOneTruck(int positionNumber, boolean isCorrect) {
    assertThat(isAccepted(createInput(150), new Raise(1, 0, positionNumber))).isEqualTo(isCorrect);
  }

  @ParameterizedTest
  @CsvSource({"69, false", "70, true", "100, true", "101, false"})
  void allowsThePositionsThatTheOtherTruckCanMakeUpFor(int positionNumber, boolean isCorrect) {
    assertThat(isAccepted(createInput(150, 30), new Raise(1, 0, positionNumber)))
        .isEqualTo(isCorrect);
  }

  @Test
  void rejectsLevelsThatNoSingleInterleavingExplains() {
    ListInput input = createInput(199, 95);
    assertThat(isAccepted(input, new Raise(1, 0, 10), new Raise(2, 0, 108))).isTrue();
    // Level 1 implies 90 points from truck 1, and level 2 only 5.
    assertThat(isAccepted(input, new Raise(1, 0, 10), new Raise(2, 0, 195))).isFalse();
  }

  @Test
  void rejectsRepeatedAndReorderedLevels() {
    ListInput input = createInput(120, 120);
    assertThat(isAccepted(input, new Raise(1, 0, 50), new Raise(2, 1, 100))).isTrue();
    assertThat(isAccepted(input, new Raise(2, 1, 100), new Raise(1, 0, 50))).isFalse();
    assertThat(isAccepted(input, new Raise(1, 0, 50), new Raise(1, 1, 50), new Raise(2, 1, 100)))
        .isFalse();
  }

  /** A claim that a truck's position, counted from 1, raised a level. */
  private record Raise(int level, int truck, int positionNumber) {}

  private static boolean isAccepted(ListInput input, Raise... raises) {
    var records = new ArrayList<>(SequentialEngine.processEvents(List.of(), input.events()));
    OutputRecord template =
        records.stream().filter(ScoreVerifierTest::isLowScore).findFirst().orElseThrow();
    records.removeIf(ScoreVerifierTest::isLowScore);
    for (Raise raise : raises) {
      var reference = new TruckReference(raise.truck(), new FenceIndex(List.of()));
      PositionResult result = null;
      for (int index = 0; index < raise.positionNumber(); index++) {
        result = reference.applyPosition(createPosition(raise.truck(), index));
      }
      records.add(
          template
              .withField("level", raise.level())
              .withField("truck", raise.truck())
              .withField("seq", result.position().seq())
              .withField("digest", HexFormat.of().toHexDigits(result.getDigest())));
    }
    return OutputRecord.verifyRecords(input, OutputRecord.numberAlerts(records)).isCorrect();
  }

  private static boolean isLowScore(OutputRecord record) {
    return record.value().contains("low_score");
  }

  private static ListInput createInput(int... positionCounts) {
    var events = new ArrayList<Event>();
    for (int truck = 0; truck < positionCounts.length; truck++) {
      for (int index = 0; index < positionCounts[truck]; index++) {
        events.add(createPosition(truck, index));
      }
    }
    return new ListInput(List.of(), events);
  }

  private static Event.Position createPosition(int truck, int index) {
    return new Event.Position(truck, index, 0, new Point(0, 0), 2_000, 0, 0);
  }
}
