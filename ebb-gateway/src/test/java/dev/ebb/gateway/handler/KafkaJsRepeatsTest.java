package dev.ebb.gateway.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.gateway.batch.BatchValidator.ValidBatch;
import dev.ebb.gateway.batch.DecodedBatch;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sends the requests of a {@code sendBatch()} with one record for each of two topics. */
final class KafkaJsRepeatsTest {
  private static final int LISTED_BATCH_COUNT = 5;
  private static final List<String> TOPICS = List.of("first", "second");
  private static final ProduceResult ACKNOWLEDGEMENT = new ProduceResult.Acknowledged(0);
  private static final ProduceResult OUTCOME_UNKNOWN = new ProduceResult.OutcomeUnknown();

  private final Simulation simulation = new Simulation(1);
  private KafkaJsWriter writer = new KafkaJsWriter(simulation.addMachine("worker").getLoop());
  private final Map<String, List<ProducerBatch>> batchesByTopic = new HashMap<>();
  private long timestampMs = 1;

  private record Batch(String topic, int sequence, char content) {}

  @Test
  void failsACopyThatFollowsItsOriginalAtAnotherAddress() {
    sendBatch(1, 0, 'a');

    assertThat(sendBatch(2, 1, 'a')).containsExactly(OUTCOME_UNKNOWN, OUTCOME_UNKNOWN);
    assertStoredCount(1);
  }

  @Test
  void failsACopyThatFollowsItsOriginalAfterAReconnect() {
    sendBatch(1, 0, 'a');
    sendBatch(2, 1, 'b');
    sendBatch(2, 2, 'c');

    assertThat(sendBatch(2, 3, 'b')).containsExactly(OUTCOME_UNKNOWN, OUTCOME_UNKNOWN);
    assertStoredCount(3);
  }

  @Test
  void acknowledgesARetryAfterAReconnect() {
    sendBatch(1, 0, 'a');
    sendBatch(1, 1, 'a');

    assertThat(sendBatch(2, 1, 'a')).containsOnly(ACKNOWLEDGEMENT);
    assertThat(sendBatch(2, 1, 'a')).containsOnly(ACKNOWLEDGEMENT);
    assertStoredCount(2);
  }

  @Test
  void failsOnlyOneOfManyEqualCallsAfterAReconnect() {
    sendBatch(1, 0, 'a');
    sendBatch(1, 1, 'a');
    sendBatch(2, 2, 'a');

    assertThat(sendBatch(2, 2, 'a')).containsOnly(ACKNOWLEDGEMENT);
    assertThat(sendBatch(2, 3, 'a')).containsOnly(ACKNOWLEDGEMENT);
    assertStoredCount(4);
  }

  @Test
  void storesACallWithOneNewAndOneUnchangedBatchAfterAReconnect() {
    sendBatch(1, 0, 'a');
    sendRequest(2, List.of(new Batch("first", 1, 'b')));

    assertThat(sendRequest(2, List.of(new Batch("first", 2, 'c'), new Batch("second", 1, 'a'))))
        .containsExactly(ACKNOWLEDGEMENT, ACKNOWLEDGEMENT);
    assertThat(batchesByTopic.get("second")).hasSize(2);
  }

  @Test
  void storesEqualCallsAfterASingleBatchOnTheFirstConnection() {
    sendRequest(1, List.of(new Batch("first", 0, 'x')));

    for (int sequence = 0; sequence < 5; sequence++) {
      char content = (char) ('a' + sequence % 2);
      List<Batch> batches =
          List.of(
              new Batch("first", sequence + 1, content), new Batch("second", sequence, content));
      assertThat(sendRequest(1, batches)).containsExactly(ACKNOWLEDGEMENT, ACKNOWLEDGEMENT);
    }
  }

  @Test
  void storesEqualCallsThatAreFarApart() {
    for (int sequence = 0; sequence < 4; sequence++) {
      assertThat(sendBatch(sequence / 2, sequence, 'a')).containsOnly(ACKNOWLEDGEMENT);
      simulation.runFor(KafkaJsRepeats.WINDOW.plusSeconds(1));
      timestampMs += KafkaJsRepeats.WINDOW.plusSeconds(1).toMillis();
    }
    assertStoredCount(4);
  }

  @Test
  @ExpectedToFail(
      value = "On a producer's first connection, a copy has the bytes of an ordinary equal call",
      withExceptions = AssertionError.class)
  void storesNoCopyOfAProducersFirstCall() {
    sendBatch(1, 0, 'a');
    sendBatch(1, 1, 'a');

    assertStoredCount(1);
  }

  @Test
  void storesNoCopyThatFollowsAnotherCallOnAnotherConnection() {
    sendBatch(1, 0, 'a');
    sendBatch(2, 1, 'b');
    sendBatch(2, 2, 'a');

    assertStoredCount(2);
  }

  @Test
  void storesNoCopyWhoseErrorWasLost() {
    sendBatch(1, 0, 'a');
    sendBatch(2, 1, 'a'); // The connection is reset before the response.
    sendBatch(3, 1, 'b');
    sendBatch(3, 2, 'a');

    assertStoredCount(2);
  }

  @Test
  void failsACopyWhoseOriginalIsNoLongerListed() {
    for (int sequence = 0; sequence < 10; sequence++) {
      sendBatch(1, sequence, (char) ('a' + sequence));
    }

    assertThat(sendBatch(2, 10, 'a')).containsExactly(OUTCOME_UNKNOWN, OUTCOME_UNKNOWN);
    assertStoredCount(10);
  }

  @Test
  void failsACopyThatFollowsSingleBatchesAtAnotherWorker() {
    sendBatch(1, 0, 'a');
    writer = new KafkaJsWriter(simulation.addMachine("substitute").getLoop());
    TOPICS.forEach(topic -> sendRequest(2, List.of(new Batch(topic, 1, 'b'))));

    assertThat(sendBatch(2, 2, 'a')).containsExactly(OUTCOME_UNKNOWN, OUTCOME_UNKNOWN);
    assertStoredCount(2);
  }

  private void assertStoredCount(int expectedCount) {
    TOPICS.forEach(topic -> assertThat(batchesByTopic.get(topic)).hasSize(expectedCount));
  }

  private List<ProduceResult> sendBatch(long connectionId, int sequence, char content) {
    return sendRequest(
        connectionId, TOPICS.stream().map(topic -> new Batch(topic, sequence, content)).toList());
  }

  private List<ProduceResult> sendRequest(long connectionId, List<Batch> batches) {
    var results = new ArrayList<ProduceResult>();
    var writes = new ArrayList<KafkaJsWriter.Write>();
    int checksum = batches.stream().mapToInt(Batch::content).sum();
    for (Batch each : batches) {
      long fingerprint = (long) each.content << Integer.SIZE;
      ProducerBatch batch =
          new ProducerBatch(1, 0, each.sequence, 1, fingerprint, Bytes.EMPTY)
              .withSession(connectionId, RecordFingerprint.ofRequest(timestampMs, checksum));
      writes.add(
          new KafkaJsWriter.Write(
              new TopicDescriptor(each.topic, true, 1),
              new SequenceGaps.Sender(connectionId, each.topic, 0),
              new ValidBatch(batch, new DecodedBatch(Bytes.EMPTY, List.of(), 0)),
              new KafkaJsIdentity(fingerprint, 0),
              false,
              results::add));
    }
    writer.writeRequest(
        writes,
        (topic, _, sent, callback) -> callback.accept(answerBatch(topic.name(), sent.logged())));
    return results;
  }

  private static List<ProduceResult.KafkaJsBatch> listRecentBatches(List<ProducerBatch> stored) {
    return stored.stream()
        .skip(Math.max(0, stored.size() - LISTED_BATCH_COUNT))
        .map(
            each ->
                new ProduceResult.KafkaJsBatch(
                    each.baseSequence(), each.fingerprint(), each.sessionId(), each.lastRecord()))
        .toList();
  }

  private ProduceResult answerBatch(String topic, ProducerBatch batch) {
    List<ProducerBatch> stored = batchesByTopic.computeIfAbsent(topic, _ -> new ArrayList<>());
    if (batch.recordCount() == 0) {
      return stored.isEmpty()
          ? new ProduceResult.Position(0, 0)
          : new ProduceResult.Position(
              stored.size(),
              stored.getLast().fingerprint(),
              stored.getLast().lastRecord(),
              listRecentBatches(stored));
    }
    if (batch.baseSequence() == stored.size()) {
      // Like Ingress, which logs a session id that differs from the connection's.
      stored.add(batch.withSession(~batch.sessionId(), batch.lastRecord()));
    }
    return ACKNOWLEDGEMENT;
  }
}
