package dev.ebb.worker.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.log.LogPart;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogPartsTest {
  private final LogParts logParts =
      new LogParts(Compression.createCompressor(/* isSingleMachine= */ false));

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

  @Test
  void decodedRecordDoesNotRetainItsSharedPart() {
    List<TaskId> tasks = IntStream.range(0, 8).mapToObj(shard -> new TaskId(0, shard)).toList();
    var batch = new ProducerBatch(1, 0, 0, 1, 0, Bytes.wrap(new byte[1000]));
    var block = new Block(0, 0, List.of(new Input.Produced(batch, 0)));
    tasks.forEach(task -> logParts.addRecord(task, new LogRecord(List.of(block), List.of())));
    List<Bytes> payloads = logParts.takeParts().stream().map(LogPart::payload).toList();

    LogRecord record = LogParts.decodeRecords(tasks.getFirst(), payloads).getFirst();

    Bytes payload = record.blocks().getFirst().inputs().getFirst().payload();
    assertThat(payload.array().length).isLessThan(2 * payload.length());
  }

  @Test
  void keepsProducerBatchesWhoseDifferencesOverflow() {
    var task = new TaskId(0, 0);
    var kafkaBatch =
        new ProducerBatch(
            Long.MAX_VALUE,
            3,
            Integer.MAX_VALUE,
            2,
            -5,
            Bytes.EMPTY,
            -7,
            new RecordFingerprint(1200, -9));
    var sourceBatch = new ProducerBatch(Long.MIN_VALUE, -1, 0, 1, 40, Bytes.encodeUtf8("records"));
    List<Input> inputs =
        List.of(
            new Input.Produced(kafkaBatch, 990),
            new Input.Parsed(Bytes.encodeUtf8("parsed")),
            new Input.Produced(sourceBatch, 1010));
    var record = new LogRecord(List.of(new Block(5, 1000, inputs)), List.of());
    logParts.addRecord(task, record);

    assertThat(LogParts.decodeRecords(task, List.of(logParts.takeParts().getFirst().payload())))
        .containsExactly(record);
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
