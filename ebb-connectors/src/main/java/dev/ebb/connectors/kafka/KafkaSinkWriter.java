package dev.ebb.connectors.kafka;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.connectors.common.TrialWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes records to Kafka. Each transaction has records and their offsets in Ebb. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed send makes the commit fail.
final class KafkaSinkWriter implements TrialWriter {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSinkWriter.class);
  private static final String TIMESTAMP_HEADER = "ebb-timestamp";

  interface LimitsLoader {
    TimestampLimits fetchLimits() throws IOException, InterruptedException;
  }

  private final Producer<byte[], byte[]> producer;
  private final OffsetsTopic offsetsTopic;
  private final String kafkaTopic;
  private final int targetPartitionCount;
  private final LimitsLoader limitsLoader;

  /** Loaded only once Kafka has refused a timestamp, since that needs a further right. */
  private TimestampLimits timestampLimits = TimestampLimits.NONE;

  KafkaSinkWriter(
      Producer<byte[], byte[]> producer,
      OffsetsTopic offsetsTopic,
      String kafkaTopic,
      int targetPartitionCount,
      LimitsLoader limitsLoader) {
    this.producer = producer;
    this.offsetsTopic = offsetsTopic;
    this.kafkaTopic = kafkaTopic;
    this.targetPartitionCount = targetPartitionCount;
    this.limitsLoader = limitsLoader;
  }

  @Override
  public void writeBatches(List<SinkBatch> batches)
      throws RejectedRecordException, IOException, InterruptedException {
    runTransaction(batches, /* isTrial= */ false);
  }

  @Override
  public void tryBatch(SinkBatch batch)
      throws RejectedRecordException, IOException, InterruptedException {
    runTransaction(List.of(batch), /* isTrial= */ true);
  }

  private void runTransaction(List<SinkBatch> batches, boolean isTrial)
      throws RejectedRecordException, IOException, InterruptedException {
    var failures = new ConcurrentLinkedQueue<Exception>();
    try {
      producer.beginTransaction();
      sendBatches(batches, (_, failure) -> Optional.ofNullable(failure).ifPresent(failures::add));
      if (isTrial) {
        producer.flush();
        if (!failures.isEmpty()) {
          throw new KafkaException(failures.peek());
        }
        producer.abortTransaction();
      } else {
        producer.commitTransaction();
      }
    } catch (KafkaException failure) {
      if (findRejection(failure).isEmpty()) {
        producer.flush(); // The valid records of a rejected batch fail first, and unspecifically.
      }
      Throwable rejection =
          Stream.concat(Stream.of(failure), failures.stream())
              .flatMap(each -> findRejection(each).stream())
              .findFirst()
              .orElseThrow(() -> new IOException("cannot write to '" + kafkaTopic + "'", failure));
      producer.abortTransaction();
      if (!(rejection instanceof InvalidTimestampException && tryLimitTimestamps())) {
        throw new RejectedRecordException(String.valueOf(rejection.getMessage()), rejection);
      }
      runTransaction(batches, isTrial);
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  private void sendBatches(List<SinkBatch> batches, Callback callback) {
    long nowMs = System.currentTimeMillis();
    for (SinkBatch batch : batches) {
      batch
          .messages()
          .forEach(
              message -> producer.send(createCopy(message, batch.partition(), nowMs), callback));
      producer.send(
          offsetsTopic.createRecord(
              batch.partition(), batch.endOffset(), /* isFirstStart= */ false));
    }
  }

  /** Returns whether the topic has other limits than the known ones. */
  private boolean tryLimitTimestamps() throws IOException, InterruptedException {
    TimestampLimits limits = limitsLoader.fetchLimits();
    if (limits.equals(timestampLimits)) {
      return false;
    }
    LOG.warn(
        "Topic '{}' refuses timestamps that are far from the present. Such records get the"
            + " present time, and their own in the header '{}'",
        kafkaTopic,
        TIMESTAMP_HEADER);
    timestampLimits = limits;
    return true;
  }

  private static Optional<Throwable> findRejection(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .filter(
            cause ->
                cause instanceof InvalidTimestampException
                    || cause instanceof InvalidRecordException
                    || cause instanceof RecordTooLargeException
                    || cause instanceof RecordBatchTooLargeException)
        .findFirst();
  }

  private ProducerRecord<byte[], byte[]> createCopy(
      Message message, int sourcePartition, long nowMs) {
    // Records without a key stay in order only within one partition.
    Integer partition = message.key() == null ? sourcePartition % targetPartitionCount : null;
    boolean isAccepted = timestampLimits.acceptsTimestamp(message.timestampMs(), nowMs);
    Long timestampMs = message.timestampMs() < 0 || !isAccepted ? null : message.timestampMs();
    var copy =
        new ProducerRecord<byte[], byte[]>(
            kafkaTopic, partition, timestampMs, toArray(message.key()), toArray(message.value()));
    message.headers().forEach(header -> copy.headers().add(header.name(), toArray(header.value())));
    if (!isAccepted) {
      copy.headers()
          .add(
              TIMESTAMP_HEADER,
              Long.toString(message.timestampMs()).getBytes(StandardCharsets.UTF_8));
    }
    return copy;
  }

  private static byte @Nullable [] toArray(@Nullable Bytes bytes) {
    return bytes == null ? null : bytes.toByteArray();
  }
}
