package dev.ebb.peers.common;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/** Converts between the pipeline's messages and Kafka's records. */
public final class KafkaRecords {
  private KafkaRecords() {}

  public static Message toMessage(ConsumerRecord<byte[], byte[]> record) {
    return toMessage(record.key(), record.value(), record.headers(), record.timestamp());
  }

  public static Message toMessage(byte[] key, byte[] value, Headers headers, long timestampMs) {
    Header[] headerArray = headers.toArray();
    List<Message.Header> headerList =
        headerArray.length == 0
            ? List.of()
            : Arrays.stream(headerArray)
                .map(header -> new Message.Header(header.key(), toBytes(header.value())))
                .toList();
    return new Message(toBytes(key), toBytes(value), headerList, timestampMs);
  }

  public static ProducerRecord<byte[], byte[]> toProducerRecord(String topic, Message message) {
    var record =
        new ProducerRecord<byte[], byte[]>(topic, toArray(message.key()), toArray(message.value()));
    message
        .headers()
        .forEach(header -> record.headers().add(header.name(), toArray(header.value())));
    return record;
  }

  private static @Nullable Bytes toBytes(byte @Nullable [] array) {
    return array == null ? null : Bytes.wrap(array);
  }

  private static byte @Nullable [] toArray(@Nullable Bytes bytes) {
    return bytes == null ? null : bytes.toByteArray();
  }
}
