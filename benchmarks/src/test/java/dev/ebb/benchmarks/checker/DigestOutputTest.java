package dev.ebb.benchmarks.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.PipelineKind;
import dev.ebb.benchmarks.workload.RateProfile;
import dev.ebb.benchmarks.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class DigestOutputTest {
  private static final Workload WORKLOAD =
      new Workload(
          PipelineKind.REKEY,
          1,
          1,
          1,
          Duration.ZERO,
          RateProfile.ofConstant(1_000, Duration.ofSeconds(1)));

  private final List<Event.Position> positions = new ArrayList<>();

  DigestOutputTest() {
    WORKLOAD.replayTruck(
        0,
        event -> {
          if (event instanceof Event.Position position) {
            positions.add(position);
          }
        });
  }

  @Test
  void acceptsTheExactOutput() {
    assertThat(verifyRecords(processPositions()).isCorrect()).isTrue();
  }

  @Test
  void rejectsALostLastPosition() {
    positions.removeLast();

    assertThat(verifyRecords(processPositions()).examples())
        .anyMatch(text -> text.startsWith("wrong total"));
  }

  @Test
  void rejectsReorderedPositions() {
    Collections.swap(positions, 501, 502);

    assertThat(verifyRecords(processPositions()).examples())
        .anyMatch(text -> text.startsWith("wrong samples"));
  }

  @Test
  void rejectsARepeatedSample() {
    List<OutputRecord> records = processPositions();
    records.add(records.getFirst());

    assertThat(verifyRecords(records).examples())
        .containsExactly("wrong samples: rekey: truck 0, copy 0");
  }

  @Test
  void rejectsADeadLetter() {
    List<OutputRecord> records = processPositions();
    records.add(new OutputRecord(Outputs.DEAD_LETTERS, "0", "{}"));

    assertThat(verifyRecords(records).isCorrect()).isFalse();
  }

  private List<OutputRecord> processPositions() {
    var records = new ArrayList<OutputRecord>();
    positions.forEach(
        DigestBranch.REKEY
            .getFirst()
            .createProcessor(
                (_, timestamp, digest, isSample) -> {
                  if (isSample) {
                    records.add(
                        new OutputRecord("rekey-samples", "", "0,0," + timestamp + "," + digest));
                  }
                  records.add(new OutputRecord("rekey-totals", "", "1," + digest));
                }));
    return records;
  }

  private static Verdict verifyRecords(List<OutputRecord> records) {
    PipelineOutput output = PipelineOutput.of(WORKLOAD);
    records.forEach(record -> output.addRecord(record.toConsumerRecord(0), (_, _, _, _) -> {}));
    return output.verifyRecords();
  }
}
