package dev.ebb.worker.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.TaskId;
import dev.ebb.log.LogPart;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogPartsTest {
  private final LogParts logParts =
      new LogParts(Compression.createCompressor(new Address("worker-1", 7000)));

  @Test
  void eachTaskReadsItsOwnRecordFromFewOfTheSharedParts() {
    List<TaskId> tasks = IntStream.range(0, 64).mapToObj(shard -> new TaskId(1, shard)).toList();
    tasks.forEach(task -> logParts.addRecord(task, createRecord(task)));

    List<LogPart> parts = logParts.takeParts();

    assertThat(parts).hasSize(8);
    for (TaskId task : tasks) {
      List<Bytes> payloads =
          parts.stream()
              .filter(part -> LogPart.matchesTag(part.tag(), LogParts.getTag(task)))
              .map(LogPart::payload)
              .toList();
      assertThat(payloads).hasSizeLessThanOrEqualTo(parts.size() / 2);
      assertThat(LogParts.decodeRecords(task, payloads)).containsExactly(createRecord(task));
    }
    assertThat(logParts.takeParts()).isEmpty();
  }

  private static LogRecord createRecord(TaskId task) {
    var records = new Encoder();
    records.writeBytes(Bytes.encodeUtf8("x".repeat(2048)));
    records.writeBytes(Bytes.encodeUtf8(task.toString()));
    List<Input> inputs =
        List.of(
            new Input.Slice(
                new TaskId(0, 300), task, Discontinuity.skipAhead(7), 1, 2, 990, records.asBytes()),
            new Input.BatchEnd(),
            new Input.Slice(new TaskId(0, 0), task, 0, 2, 2, 1010, records.asBytes()));
    return new LogRecord(List.of(new Block(5, 1000, inputs)), List.of());
  }
}
