package dev.ebb.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** The broker rejects the third of five records, and with it their batch. */
class SinkWriterTest {
  private static final int INVALID_OFFSET = 2;

  private static final class RejectingProducer extends MockProducer<byte[], byte[]> {
    private final Map<Integer, Callback> callbacksByOffset = new LinkedHashMap<>();

    RejectingProducer() {
      super(true, null, new ByteArraySerializer(), new ByteArraySerializer());
    }

    @Override
    public synchronized Future<RecordMetadata> send(
        ProducerRecord<byte[], byte[]> record, Callback callback) {
      if (callback != null) {
        callbacksByOffset.put((int) record.value()[0], callback);
      }
      return super.send(record, null);
    }

    @Override
    public synchronized void flush() {
      if (callbacksByOffset.containsKey(INVALID_OFFSET)) {
        callbacksByOffset.forEach(
            (offset, callback) ->
                callback.onCompletion(
                    null,
                    offset == INVALID_OFFSET
                        ? new InvalidRecordException("no key")
                        : new KafkaException("part of a batch with invalid records")));
      }
      callbacksByOffset.clear();
    }
  }

  private final RejectingProducer producer = new RejectingProducer();

  @Test
  void copiesTheEarlierRecordsAndNamesTheRejectedOne() {
    assertThatThrownBy(() -> copyRecords(_ -> false))
        .hasMessageContainingAll("no key", "--skip 0:2");

    assertThat(listCopiedOffsets()).containsExactly(0, 1);
  }

  @Test
  void skipsOnlyTheRejectedRecord() throws Exception {
    copyRecords(_ -> true);

    assertThat(listCopiedOffsets()).containsExactly(0, 1, 3, 4);
  }

  private void copyRecords(Predicate<String> skipPolicy) throws Exception {
    producer.initTransactions();
    var group = new SinkGroup(new MockConsumer<>("none"), "out");
    new SinkWriter(
            producer, null, new SinkProgress("cluster", "out", "copies"), group, 1, skipPolicy)
        .copyRecords(
            IntStream.range(0, 5)
                .mapToObj(
                    offset ->
                        new ConsumerRecord<>(
                            "out", 0, offset, new byte[0], new byte[] {(byte) offset}))
                .toList());
  }

  private List<Integer> listCopiedOffsets() {
    return producer.history().stream()
        .filter(record -> record.topic().equals("copies"))
        .map(record -> (int) record.value()[0])
        .toList();
  }
}
