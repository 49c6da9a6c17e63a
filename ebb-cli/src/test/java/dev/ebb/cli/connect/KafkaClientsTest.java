package dev.ebb.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

class KafkaClientsTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final int RECORD_COUNT = 1000;

  @Test
  void pollsABacklogOfLargeRecordsInBoundedRounds() {
    byte[] value = new byte[4 << 20];
    var offsets = new ArrayList<Long>();
    try (var consumer = new MockConsumer<byte[], byte[]>("earliest")) {
      consumer.setMaxPollRecords(KafkaClients.MAX_POLL_RECORDS);
      consumer.assign(List.of(PARTITION));
      consumer.updateBeginningOffsets(Map.of(PARTITION, 0L));
      for (long offset = 0; offset < RECORD_COUNT; offset++) {
        consumer.addRecord(
            new ConsumerRecord<>(
                "events",
                0,
                offset,
                0,
                TimestampType.CREATE_TIME,
                -1,
                value.length,
                null,
                value,
                new RecordHeaders(),
                Optional.empty()));
      }

      while (offsets.size() < RECORD_COUNT) {
        ConsumerRecords<byte[], byte[]> round = KafkaClients.pollRecords(consumer);
        assertThat((long) round.count() * value.length).isBetween(1L, 128L << 20);
        round.forEach(record -> offsets.add(record.offset()));
        assertThat(round.nextOffsets().get(PARTITION).offset()).isEqualTo(offsets.size());
      }
    }

    assertThat(offsets).isEqualTo(LongStream.range(0, RECORD_COUNT).boxed().toList());
  }
}
