package dev.ebb.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.runtime.keyed.TaskStates;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.input.ProducerTable.Verdict;
import dev.ebb.worker.topic.BatchDecoder;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerTableTest {
  private static final Codec<List<Message>> BATCH_CODEC = Codecs.ofList(Message.CODEC);
  private static final BatchDecoder DECODER = payload -> BATCH_CODEC.decode(new Decoder(payload));

  private final ProducerTable table = createTable(TaskSnapshot.EMPTY);
  private long producerId = 1;
  private long sessionId;
  private long timestampMs = 1000;

  @Test
  void keepsOnlyTheLatestOffsetsOfSourcesWhenPartitionsAreMerged() {
    long sourceId = Long.MIN_VALUE;
    var batch = new ProducerBatch(producerId, 0, 0, 1, 0, Bytes.EMPTY);
    var other = createTable(TaskSnapshot.EMPTY);
    other.advance(new Input.Produced(batch, 0));
    other.advance(new Input.Produced(new ProducerBatch(sourceId, 0, 0, 1, 40, Bytes.EMPTY), 0));
    table.advance(new Input.Produced(new ProducerBatch(sourceId, 0, 0, 2, 70, Bytes.EMPTY), 0));

    var resharder = new ProducerResharder();
    resharder.addSnapshot(0, table.takeSnapshot());
    resharder.addSnapshot(1, other.takeSnapshot());
    var producers = resharder.buildPartition(0, new StoredProducers(TaskStates.openEmptyState()));
    var merged =
        createTable(
            new TaskSnapshot(
                0, 0, List.of(), 0, producers, List.of(), List.of(), List.of(), List.of(), Map.of(),
                List.of()));

    assertThat(merged.classify(batch, DECODER)).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    assertThat(merged.describePosition(new ProducerBatch(sourceId, 0, 0, 0, 0, Bytes.EMPTY)))
        .isEqualTo(new ProduceResult.Position(2, 70));
  }

  @Test
  void refusesFirstBatchThatDoesNotStartAtZero() {
    assertThat(classify(0, 2, "cd")).isEqualTo(Verdict.AFTER_GAP);
    assertThat(classify(0, 0, "ab")).isEqualTo(Verdict.NEXT);
  }

  @Test
  void recognizesDuplicatesAndTheirOffsets() {
    admit(0, 0, "ab");
    admit(0, 2, "cd");

    assertThat(classify(0, 2, "cd")).isEqualTo(Verdict.DUPLICATE);
    assertThat(table.findOffset(createBatch(0, 2, "cd"))).isEqualTo(2);
    assertThat(classify(0, 5, "f")).isEqualTo(Verdict.AFTER_GAP);
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "xd", "cde"})
  void rejectsOtherRecordsUnderAdmittedSequences(String values) {
    admit(0, 0, "ab");
    admit(0, 2, "cd");

    assertThat(classify(0, 2, values)).isEqualTo(Verdict.REUSED_SEQUENCE);
  }

  @Test
  void restartsSequenceInNewEpochAndFencesOldOne() {
    admit(0, 0, "ab");
    assertThat(classify(1, 2, "c")).isEqualTo(Verdict.AFTER_GAP);
    admit(1, 0, "c");

    assertThat(table.findOffset(createBatch(1, 0, "c"))).isEqualTo(2);
    assertThat(classify(0, 2, "c")).isEqualTo(Verdict.STALE_EPOCH);
  }

  @Test
  void rejectsRenumberedBatchesUntilOneIsNew() {
    admit(0, 0, "ab");
    admit(0, 2, "cd");
    admit(0, 4, "ef");

    assertThat(classify(1, 0, "cd")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    assertThat(classify(2, 0, "ef")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    admit(3, 0, "gh");
    admit(3, 2, "gh");
  }

  @Test
  void rejectsRecordsThatLibrdkafkaHasRegrouped() {
    admit(0, 0, "abc");

    assertThat(classify(1, 0, "bcde")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
  }

  @Test
  void neitherAdmitsNorAcknowledgesAnIdenticalBatchInANewEpoch() {
    admit(0, 0, "a");
    assertThat(classify(1, 0, "a")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    admit(0, 1, "a");
    assertThat(classify(1, 0, "a")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);

    timestampMs++;
    admit(1, 0, "a");
  }

  @Test
  void remembersAnEarlierSessionHoweverManyBatchesFollow() {
    admit(0, 0, "a");
    sessionId++;
    IntStream.rangeClosed(1, 1000).forEach(sequence -> admit(0, sequence, "b"));

    assertThat(classify(1, 0, "a")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    assertThat(classify(1, 0, "c"))
        .as("a new record with an old timestamp")
        .isEqualTo(Verdict.NEXT);
  }

  @Test
  void remembersAllFiveBatchesInFlight() {
    IntStream.range(0, 10).forEach(sequence -> admit(0, sequence, Integer.toString(sequence)));

    assertThat(classify(1, 0, "5")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    assertThat(table.takeSnapshot().positions().getFirst().unconfirmed()).hasSize(5);
  }

  @Test
  void fallsBackToTimestampsAfterManySessions() {
    admit(0, 0, "a");
    for (sessionId = 1; sessionId < 100; sessionId++) {
      admit(0, (int) sessionId, "b");
    }

    assertThat(classify(0, 0, "a")).isEqualTo(Verdict.DUPLICATE);
    assertThat(classify(1, 0, "a")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    timestampMs++;
    admit(1, 0, "a");
  }

  @Test
  void archivedProducerContinuesAndItsRetriesAreRecognized() {
    for (producerId = 1; producerId <= ProducerTable.MAX_PRODUCER_COUNT; producerId++) {
      admit(0, 0, "a");
    }
    producerId = 1;
    admit(0, 1, "b");
    producerId = Integer.MAX_VALUE;
    admit(0, 0, "a");
    assertThat(table.takeSnapshot().positions()).hasSize(ProducerTable.MAX_PRODUCER_COUNT);

    producerId = 1;
    admit(0, 2, "c");
    producerId = 2;
    assertThat(classify(1, 0, "a")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    assertThat(classify(0, 0, "a")).isEqualTo(Verdict.DUPLICATE);
    assertThat(classify(0, 2, "c")).isEqualTo(Verdict.AFTER_GAP);
    admit(0, 1, "b");
    assertThat(classify(0, 0, "a")).isEqualTo(Verdict.DUPLICATE);
    timestampMs++;
    assertThat(classify(0, 0, "a")).isEqualTo(Verdict.REUSED_SEQUENCE);
    timestampMs--;
    assertThat(classify(1, 0, "a")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
  }

  @Test
  void recognizesAnArchivedKafkaJsRetryWithRenewedTimestamps() {
    table.advance(
        new Input.Produced(
            createBatch(0, 0, "a").withSession(1, RecordFingerprint.ofRequest(timestampMs, 7)), 0));
    timestampMs++;
    ProducerBatch retry =
        createBatch(0, 0, "a").withSession(2, RecordFingerprint.ofRequest(timestampMs, 7));
    for (producerId = 2; producerId <= ProducerTable.MAX_PRODUCER_COUNT + 1; producerId++) {
      admit(0, 0, "a");
    }
    assertThat(table.takeSnapshot().positions()).noneMatch(each -> each.producerId() == 1);

    assertThat(table.classify(retry, DECODER)).isEqualTo(Verdict.DUPLICATE);
    producerId = 1;
    admit(0, 1, "b");
    assertThat(table.classify(retry, DECODER)).isEqualTo(Verdict.DUPLICATE);
  }

  @Test
  void trimsThePositionsOfProducersThatHaveBeenIdleForYears() {
    var archive = new StoredProducers(TaskStates.openEmptyState());
    var archivingTable = new ProducerTable(TaskSnapshot.EMPTY, archive);
    int producerCount = 3 * ProducerTable.MAX_PRODUCER_COUNT;
    for (producerId = 0; producerId < producerCount; producerId++) {
      timestampMs += Duration.ofDays(1).toMillis();
      archivingTable.advance(new Input.Produced(createBatch(0, 0, "a"), timestampMs));
    }

    assertThat(
            LongStream.range(0, producerCount)
                .filter(id -> archive.findPosition(id) != null)
                .count())
        .isLessThan(producerCount - ProducerTable.MAX_PRODUCER_COUNT);
  }

  @Test
  void neverEvictsASource() {
    producerId = Long.MIN_VALUE;
    admit(0, 0, "ab");
    for (producerId = 1; producerId <= ProducerTable.MAX_PRODUCER_COUNT; producerId++) {
      admit(0, 0, "a");
    }

    producerId = Long.MIN_VALUE;
    assertThat(table.describePosition(createBatch(0, 0, "a")))
        .isEqualTo(
            new ProduceResult.Position(
                2, "ab".hashCode(), createBatch(0, 0, "ab").lastRecord(), List.of()));
    producerId++;
    admit(0, 0, "a");
  }

  @Test
  void admitsEveryBatchWithoutAProducerId() {
    producerId = ProducerBatch.NO_PRODUCER_ID;
    admit(-1, -1, "a");
    admit(-1, -1, "a");

    assertThat(table.getNextOffset()).isEqualTo(2);
  }

  @Test
  void wrapsSequenceAfterMaximum() {
    int sequence = Integer.MAX_VALUE - 2;
    table.advance(new Input.Produced(createBatch(0, sequence, "abcde"), 0));

    assertThat(classify(0, sequence, "abcde")).isEqualTo(Verdict.DUPLICATE);
    assertThat(classify(0, 2, "f")).isEqualTo(Verdict.NEXT);
  }

  @Test
  void continuesAtZeroWhereKafkaJsResetsItsSequence() {
    table.advance(new Input.Produced(createBatch(0, Integer.MAX_VALUE - 3, "a"), 0));
    ProducerBatch last =
        createBatch(0, Integer.MAX_VALUE - 2, "bcdef")
            .withSession(1, RecordFingerprint.ofRequest(1, 1))
            .alignWithSequenceReset();
    assertThat(table.classify(last, DECODER)).isEqualTo(Verdict.NEXT);
    table.advance(new Input.Produced(last, 0));

    ProducerBatch retry =
        createBatch(0, -5 & Integer.MAX_VALUE, "bcdef").withSession(2, last.lastRecord());
    assertThat(table.classify(retry, DECODER)).isEqualTo(Verdict.DUPLICATE);
    assertThat(classify(0, 0, "g")).isEqualTo(Verdict.NEXT);
  }

  @Test
  void listsRecentKafkaJsBatchesInAPosition() {
    var request = RecordFingerprint.ofRequest(1, 7);
    table.advance(new Input.Produced(createBatch(0, 0, "a").withSession(3, request), 0));
    table.advance(new Input.Produced(createBatch(0, 1, "b").withSession(4, request), 0));

    assertThat(table.describePosition(createBatch(0, 0, "a")).recentBatches())
        .containsExactly(
            new ProduceResult.KafkaJsBatch(0, "a".hashCode(), 3, request),
            new ProduceResult.KafkaJsBatch(1, "b".hashCode(), 4, request));
  }

  @Test
  void takesNoEqualRecordsWithOtherTimestampsForARetry() {
    admit(0, 0, "a");
    timestampMs++;
    assertThat(classify(0, 0, "a")).isEqualTo(Verdict.REUSED_SEQUENCE);
  }

  private static ProducerTable createTable(TaskSnapshot snapshot) {
    return new ProducerTable(snapshot, new StoredProducers(TaskStates.openEmptyState()));
  }

  private void admit(int epoch, int baseSequence, String values) {
    assertThat(classify(epoch, baseSequence, values)).isEqualTo(Verdict.NEXT);
    table.advance(new Input.Produced(createBatch(epoch, baseSequence, values), 0));
  }

  private Verdict classify(int epoch, int baseSequence, String values) {
    return table.classify(createBatch(epoch, baseSequence, values), DECODER);
  }

  /** Creates a batch with one record for each character of {@code values}. */
  private ProducerBatch createBatch(int epoch, int baseSequence, String values) {
    List<Message> messages =
        values
            .chars()
            .mapToObj(
                value ->
                    new Message(
                        null, Bytes.encodeUtf8(Character.toString(value)), List.of(), timestampMs))
            .toList();
    return new ProducerBatch(
        producerId,
        epoch,
        baseSequence,
        messages.size(),
        values.hashCode(),
        Bytes.wrap(BATCH_CODEC.toByteArray(messages)),
        sessionId,
        RecordFingerprint.of(messages.getLast()));
  }
}
