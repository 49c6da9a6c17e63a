package dev.ebb.gateway.handler;

import dev.ebb.gateway.batch.BatchHeader;
import dev.ebb.gateway.batch.BatchValidator.ValidBatch;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Defers the writes of one KafkaJS request, and rejects all of them if a retry could go to other
 * partitions.
 *
 * <p>KafkaJS assigns a keyless record to another partition in each retry, where sequence numbers
 * cannot deduplicate it. After any error, it also rolls back the sequence numbers of all the
 * request's partitions, so a partial write would make the next request fail. A retry also moves
 * keyed records if the first attempt used the partition count from before a restore.
 */
final class KafkaJsRequest {
  private static final short MAX_PRODUCE_VERSION = 7;
  private static final String KAFKA_PYTHON_CLIENT_ID_PREFIX = "kafka-python";
  private static final int MAX_REFRESHED_PRODUCER_COUNT = 100_000;

  private record DeferredWrite(PartitionProduceResponse response, Runnable action) {}

  private final Predicate<TopicDescriptor> allowsDuplicates;
  private final SequencedSet<Long> refreshedProducerIds;
  private final List<DeferredWrite> writes = new ArrayList<>();
  private @Nullable ApiException rejection;

  /** A sum over all records, so it does not depend on the partition count. */
  private int checksum;

  /** {@code refreshedProducerIds} holds the producers that were made to refresh their metadata. */
  KafkaJsRequest(
      Predicate<TopicDescriptor> allowsDuplicates, SequencedSet<Long> refreshedProducerIds) {
    this.refreshedProducerIds = refreshedProducerIds;
    this.allowsDuplicates = allowsDuplicates;
  }

  /** Returns whether the client of {@code exchange} may be KafkaJS, which has no software name. */
  static boolean matchesClient(Exchange exchange) {
    return exchange.getVersion() <= MAX_PRODUCE_VERSION && !exchange.hasSoftwareName();
  }

  /**
   * Excludes kafka-python, which keeps a record's partition in a retry, by its default client id.
   */
  static boolean requiresKeyCheck(Exchange exchange) {
    return matchesClient(exchange)
        && !exchange.getClientId().startsWith(KAFKA_PYTHON_CLIENT_ID_PREFIX);
  }

  /** Checks {@code batch}. To bound memory, {@code forwarder} gets it without decoded messages. */
  void addBatch(
      TopicDescriptor topic,
      ValidBatch batch,
      PartitionProduceResponse response,
      Consumer<ValidBatch> forwarder) {
    // aiokafka, which also satisfies matchesClient, writes leader epoch -1.
    boolean isKafkaJs = BatchHeader.readLeaderEpoch(batch.logged().payload()) == 0;
    if (topic.partitionCount() > 1
        && isKafkaJs
        && hasKeylessRecord(batch)
        && !allowsDuplicates.test(topic)) {
      rejection =
          new PolicyViolationException(
              "a KafkaJS retry can duplicate a record without a key: set a key on each record, or"
                  + " run"
                  + " 'ebb topics %s --at-least-once'".formatted(topic.name()));
    }
    var encoded = new ValidBatch(batch.logged(), batch.decoded().removeMessages());
    if (isKafkaJs) {
      checkPartitionCount(topic, response.index(), batch);
      batch
          .decoded()
          .messages()
          .forEach(
              message ->
                  checksum += HashCommon.murmurHash3(RecordFingerprint.of(message).checksum()));
    }
    writes.add(
        new DeferredWrite(
            response,
            () -> forwarder.accept(isKafkaJs ? addRequestFingerprint(encoded) : encoded)));
  }

  /** Rejects the added batches too, since another batch of the request has failed. */
  void rejectRequest(ApiException error) {
    if (rejection == null) {
      rejection = error;
    }
  }

  /** Forwards every added batch, or passes each one's response to {@code onRejection}. */
  void flushBatches(BiConsumer<PartitionProduceResponse, ApiException> onRejection) {
    for (DeferredWrite write : writes) {
      if (rejection == null) {
        write.action().run();
      } else {
        onRejection.accept(write.response(), rejection);
      }
    }
  }

  /** A custom partitioner is indistinguishable from stale metadata, and costs one retry. */
  private void checkPartitionCount(TopicDescriptor topic, int partition, ValidBatch batch) {
    long producerId = batch.logged().producerId();
    if (producerId != ProducerBatch.NO_PRODUCER_ID
        && batch.decoded().messages().stream()
            .flatMap(message -> Stream.ofNullable(message.key()))
            .anyMatch(
                key ->
                    Utils.toPositive(Utils.murmur2(key.toByteArray())) % topic.partitionCount()
                        != partition)
        && refreshedProducerIds.add(producerId)) {
      rejectRequest(new NotLeaderOrFollowerException("the partition count may have changed"));
      if (refreshedProducerIds.size() > MAX_REFRESHED_PRODUCER_COUNT) {
        refreshedProducerIds.removeFirst();
      }
    }
  }

  private ValidBatch addRequestFingerprint(ValidBatch batch) {
    ProducerBatch logged = batch.logged();
    var request = RecordFingerprint.ofRequest(logged.lastRecord().timestampMs(), checksum);
    return new ValidBatch(logged.withSession(logged.sessionId(), request), batch.decoded());
  }

  private static boolean hasKeylessRecord(ValidBatch batch) {
    return batch.decoded().messages().stream().anyMatch(message -> message.key() == null);
  }
}
