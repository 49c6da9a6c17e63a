package dev.ebb.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.api.sink.SinkContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KafkaSinkWriterTest {
  private static final Message KEYLESS =
      new Message(null, Bytes.encodeUtf8("value"), List.of(new Message.Header("name", null)), 5);

  private final MockProducer<byte[], byte[]> producer =
      new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
  private final KafkaSinkWriter writer = createWriter(producer);

  @BeforeEach
  void initializeProducer() {
    producer.initTransactions();
  }

  @Test
  void commitsRecordsWithTheirOffsetInTheFormOfEarlierReleases() throws Exception {
    writer.writeBatches(List.of(new SinkBatch(3, 10, 11, List.of(KEYLESS))));

    var copy =
        new ProducerRecord<byte[], byte[]>("copy", 1, 5L, null, KEYLESS.value().toByteArray());
    copy.headers().add("name", null);
    var offset =
        new ProducerRecord<>(
            "ebb-sink-offsets",
            0,
            "ebb-sink:cluster:out:copy/3".getBytes(StandardCharsets.UTF_8),
            "11".getBytes(StandardCharsets.UTF_8));
    assertThat(producer.history())
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactly(copy, offset);
    assertThat(producer.commitCount()).isOne();
  }

  @Test
  void movesATimestampBefore1970ToAHeader() throws Exception {
    var message = new Message(null, null, List.of(), -5);
    writer.writeBatches(List.of(new SinkBatch(0, 0, 1, List.of(message))));

    assertThat(producer.history().getFirst().headers())
        .containsExactly(new RecordHeader("ebb-timestamp", "-5".getBytes(StandardCharsets.UTF_8)));
  }

  @Test
  void abortsATrial() throws Exception {
    writer.tryBatch(new SinkBatch(0, 0, 2, List.of(KEYLESS)));

    assertThat(producer.transactionAborted()).isTrue();
    assertThat(producer.history()).isEmpty();
  }

  @Test
  void abortsAtARejectedRecord() {
    producer.commitTransactionException =
        new KafkaException(new RecordTooLargeException("too large"));

    assertThatThrownBy(() -> writer.writeBatches(List.of(new SinkBatch(0, 0, 1, List.of(KEYLESS)))))
        .isInstanceOf(RejectedRecordException.class)
        .hasMessage("too large");
    assertThat(producer.transactionAborted()).isTrue();
  }

  /** The valid records of a rejected batch fail first, and only a flush reports the invalid one. */
  @Test
  void findsTheRejectionAmongTheFailuresOfABatch() {
    var unspecific = new KafkaException("part of a batch with invalid records");
    var rejecting =
        new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer()) {
          @Override
          public synchronized void flush() {
            errorNext(unspecific);
            errorNext(new InvalidRecordException("no key"));
            super.flush();
          }
        };
    rejecting.initTransactions();
    rejecting.commitTransactionException = unspecific;
    var batch = new SinkBatch(0, 0, 2, List.of(KEYLESS, KEYLESS));

    assertThatThrownBy(() -> createWriter(rejecting).writeBatches(List.of(batch)))
        .isInstanceOf(RejectedRecordException.class)
        .hasMessage("no key");
    assertThat(rejecting.transactionAborted()).isTrue();
  }

  @Test
  void leavesTheOutcomeOfAnyOtherFailureOpen() {
    producer.commitTransactionException = new KafkaException("timeout");

    assertThatThrownBy(() -> writer.writeBatches(List.of(new SinkBatch(0, 0, 1, List.of(KEYLESS)))))
        .isInstanceOf(IOException.class);
  }

  private static KafkaSinkWriter createWriter(MockProducer<byte[], byte[]> producer) {
    return new KafkaSinkWriter(
        producer,
        new OffsetsTopic(new SinkContext("cluster", "out", "copy", Map.of())),
        "copy",
        2,
        () -> TimestampLimits.NONE);
  }
}
