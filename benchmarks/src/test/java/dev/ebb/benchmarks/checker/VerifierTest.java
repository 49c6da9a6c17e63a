package dev.ebb.benchmarks.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.benchmarks.generator.Generator;
import dev.ebb.benchmarks.reference.Alert;
import dev.ebb.benchmarks.testing.MockProducers;
import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.RateProfile;
import dev.ebb.benchmarks.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the generator's bytes through a correct engine, then corrupts its input or its output. */
class VerifierTest {
  private static final Workload WORKLOAD =
      new Workload(1, 40, 2, Duration.ZERO, RateProfile.ofConstant(2_000, Duration.ofSeconds(50)));

  private static List<Event> events;
  private static List<OutputRecord> correctOutput;

  @BeforeAll
  static void runWorkload() throws Exception {
    events =
        MockProducers.recordSlice(WORKLOAD, Generator.Slice.ALL, 1).getFirst().stream()
            .map(MockProducers::parseRecord)
            .toList();
    correctOutput = SequentialEngine.processEvents(WORKLOAD.getFences(), events);
  }

  @Test
  void acceptsCorrectOutput() {
    Verdict verdict = OutputRecord.verifyRecords(WORKLOAD, correctOutput);

    assertThat(verdict.examples()).isEmpty();
    assertThat(verdict.isCorrect()).isTrue();
    assertThat(verdict.received()).isEqualTo(verdict.expected());
  }

  @Test
  void acceptsOtherInterleavingsOfTrucks() {
    assertThat(verifyWithInput(list -> list.sort(Comparator.comparingInt(Event::truck)))).isEmpty();
    assertThat(verifyWithInput(list -> list.sort(Comparator.comparingInt(event -> -event.truck()))))
        .isEmpty();
  }

  @Test
  void detectsDroppedInput() {
    assertThat(verifyWithInput(list -> list.remove(findLastPosition(list.size()))))
        .contains("wrong rollup");
  }

  @Test
  void detectsDuplicatedInput() {
    int index = findLastPosition(events.size());
    assertThat(verifyWithInput(list -> list.add(index, list.get(index)))).contains("wrong rollup");
  }

  @Test
  void detectsReorderedInput() {
    int second = findLastPosition(events.size());
    int first = findLastPosition(second);
    assertThat(verifyWithInput(list -> Collections.swap(list, first, second)))
        .contains("wrong rollup");
  }

  @Test
  void detectsDroppedLegRewrites() {
    int preloadSize = 40 * 3;
    assertThat(
            verifyWithInput(
                list ->
                    list.subList(preloadSize, list.size()).removeIf(Event.Leg.class::isInstance)))
        .contains("wrong rollup");
  }

  @ParameterizedTest
  @EnumSource(Alert.Type.class)
  void detectsDroppedAlertEvenIfRenumbered(Alert.Type type) {
    assertThat(verifyRenumbered(list -> list.remove(findAlert(type)))).isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource(Alert.Type.class)
  void detectsDuplicatedAlertEvenIfRenumbered(Alert.Type type) {
    assertThat(verifyRenumbered(list -> list.add(list.get(findAlert(type))))).isNotEmpty();
  }

  @Test
  void detectsReorderedAlertsOfOneTruckEvenIfRenumbered() {
    assertThat(verifyRenumbered(list -> list.add(list.remove(findAlert(Alert.Type.FENCE_ENTER)))))
        .containsExactly("wrong alert");
  }

  @Test
  void detectsReorderedNumbers() {
    assertThat(verifyWithOutput(list -> list.add(list.remove(findAlert(Alert.Type.LOW_SCORE)))))
        .contains("alert number out of sequence");
  }

  @ParameterizedTest
  @ValueSource(strings = {"depot", "number", "truck", "driver", "seq", "ts", "day", "level"})
  void detectsWrongLowScoreField(String field) {
    assertThat(
            verifyWithOutput(list -> incrementField(list, findAlert(Alert.Type.LOW_SCORE), field)))
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"driver", "seq", "ts", "fence"})
  void detectsWrongFenceAlertField(String field) {
    assertThat(
            verifyWithOutput(list -> incrementField(list, findAlert(Alert.Type.FENCE_EXIT), field)))
        .containsExactly("wrong alert");
  }

  @ParameterizedTest
  @ValueSource(strings = {"positions", "meters", "off_meters", "unrouted", "points", "alerts"})
  void detectsWrongRollupField(String field) {
    assertThat(verifyWithOutput(list -> incrementField(list, list.size() - 1, field)))
        .containsExactly("wrong rollup");
  }

  @Test
  void acceptsEarlierRollupRowsOnlyInOrder() {
    OutputRecord earlierRow = correctOutput.getLast().withField("positions", 1);
    assertThat(verifyWithOutput(list -> list.addFirst(earlierRow))).isEmpty();
    assertThat(verifyWithOutput(list -> list.add(earlierRow)))
        .containsExactly("rollup regressed", "wrong rollup");
  }

  @Test
  void detectsMissingAndSurplusRollups() {
    assertThat(verifyWithOutput(list -> incrementField(list, list.size() - 1, "region")))
        .contains("wrong record key");
    assertThat(verifyWithOutput(list -> list.add(list.removeLast().withField("minute", 7))))
        .containsExactly("missing rollup", "surplus rollup");
  }

  @Test
  void detectsDroppedAndDuplicatedRejects() {
    OutputRecord reject =
        correctOutput.stream()
            .filter(record -> record.topic().equals(Outputs.REJECTS))
            .findFirst()
            .orElseThrow();
    assertThat(verifyWithOutput(list -> list.remove(reject))).containsExactly("missing reject");
    assertThat(verifyWithOutput(list -> list.add(reject))).containsExactly("surplus reject");
  }

  @Test
  void detectsAlertOfUnknownTruck() {
    OutputRecord alert = correctOutput.get(findAlert(Alert.Type.SPEEDING)).withField("truck", 40);
    assertThat(verifyRenumbered(list -> list.add(alert)))
        .containsExactly("alerts for unknown trucks");
  }

  @Test
  void detectsMalformedAlerts() {
    int index = findAlert(Alert.Type.SPEEDING);
    OutputRecord alert = correctOutput.get(index);
    for (OutputRecord malformed :
        List.of(
            alert.withField("fence", 0),
            alert.withField("seq", alert.getField("seq").asString()),
            alert.withField("seq", alert.getField("seq").asLong() + 0.5),
            alert.withField("digest", "ABCDEF0123456789"),
            new OutputRecord(alert.topic(), alert.key(), alert.value() + "}"))) {
      assertThat(verifyWithOutput(list -> list.set(index, malformed)))
          .contains("malformed record in 'alerts'");
    }
  }

  private static Set<String> verifyWithInput(Consumer<List<Event>> corruption) {
    var corrupted = new ArrayList<>(events);
    corruption.accept(corrupted);
    return getViolationKinds(SequentialEngine.processEvents(WORKLOAD.getFences(), corrupted));
  }

  private static Set<String> verifyWithOutput(Consumer<List<OutputRecord>> corruption) {
    var corrupted = new ArrayList<>(correctOutput);
    corruption.accept(corrupted);
    return getViolationKinds(corrupted);
  }

  /** Corrupts the output as a fault before the alerting stage would: the numbers have no gap. */
  private static Set<String> verifyRenumbered(Consumer<List<OutputRecord>> corruption) {
    return verifyWithOutput(
        corruption.andThen(list -> Collections.copy(list, OutputRecord.numberAlerts(list))));
  }

  private static Set<String> getViolationKinds(List<OutputRecord> records) {
    return OutputRecord.verifyRecords(WORKLOAD, records).examples().stream()
        .map(example -> example.substring(0, example.indexOf(':')))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Finds a position of truck 0. Errors in its last positions show in no later alert. */
  private static int findLastPosition(int endIndex) {
    return IntStream.range(0, endIndex)
        .filter(
            index -> events.get(index) instanceof Event.Position position && position.truck() == 0)
        .max()
        .orElseThrow();
  }

  private static int findAlert(Alert.Type type) {
    String field = "\"type\":\"" + type.name().toLowerCase(Locale.ROOT) + "\"";
    return IntStream.range(0, correctOutput.size())
        .filter(index -> correctOutput.get(index).value().contains(field))
        .findFirst()
        .orElseThrow();
  }

  private static void incrementField(List<OutputRecord> records, int index, String field) {
    OutputRecord record = records.get(index);
    records.set(index, record.withField(field, record.getField(field).asLong() + 1));
  }
}
