package dev.ebb.gateway.handler;

import dev.ebb.api.Message;
import dev.ebb.gateway.batch.BatchHeader;
import dev.ebb.gateway.batch.BatchValidator.ValidBatch;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.ProduceRequestData;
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
  private static final String SARAMA_CLIENT_ID = "sarama";
  private static final int MAX_REFRESHED_PRODUCER_COUNT = 100_000;

  private record DeferredWrite(
      TopicDescriptor topic,
      ValidBatch batch,
      KafkaJsIdentity identity,
      PartitionProduceResponse response,
      Supplier<Consumer<ProduceResult>> callbackFactory) {}

  private final long connectionId;
  private final long arrivalMs;
  private final Predicate<TopicDescriptor> allowsDuplicates;
  private final SequencedSet<Long> refreshedProducerIds;
  private final List<DeferredWrite> writes = new ArrayList<>();
  private final Set<TopicDescriptor> keylessTopics = new HashSet<>();
  private @Nullable ApiException rejection;

  /** A sum over all records, so it does not depend on the partition count. */
  private int checksum;

  /** {@code refreshedProducerIds} holds the producers that were made to refresh their metadata. */
  KafkaJsRequest(
      long connectionId,
      long arrivalMs,
      Predicate<TopicDescriptor> allowsDuplicates,
      SequencedSet<Long> refreshedProducerIds) {
    this.connectionId = connectionId;
    this.arrivalMs = arrivalMs;
    this.refreshedProducerIds = refreshedProducerIds;
    this.allowsDuplicates = allowsDuplicates;
  }

  /** Returns whether the client of {@code exchange} may be KafkaJS, which has no software name. */
  static boolean matchesClient(Exchange exchange) {
    return exchange.getVersion() <= MAX_PRODUCE_VERSION && exchange.getSoftwareName().isEmpty();
  }

  /**
   * Narrows {@link #matchesClient}. kafka-python and sarama have their default client ids, and
   * aiokafka writes leader epoch -1. All three keep a record's partition in a retry.
   */
  static boolean matchesRequest(ProduceRequestData request, Exchange exchange) {
    return matchesClient(exchange)
        && !isKafkaPython(exchange)
        && !exchange.getClientId().equals(SARAMA_CLIENT_ID)
        && hasLeaderEpochZero(request);
  }

  static boolean hasLeaderEpochZero(ProduceRequestData request) {
    return request.topicData().stream()
        .flatMap(topic -> topic.partitionData().stream())
        .anyMatch(data -> BatchHeader.peekLeaderEpoch(data.records()) == 0);
  }

  /** It names its software only on some of its connections. */
  static boolean isKafkaPython(Exchange exchange) {
    return Stream.of(exchange.getSoftwareName(), exchange.getClientId())
        .anyMatch(name -> name.startsWith(KAFKA_PYTHON_CLIENT_ID_PREFIX));
  }

  /** Checks {@code batch}, and keeps it without its decoded messages to bound memory. */
  void addBatch(
      TopicDescriptor topic,
      ValidBatch batch,
      PartitionProduceResponse response,
      Supplier<Consumer<ProduceResult>> callbackFactory) {
    if (topic.partitionCount() > 1 && hasKeylessRecord(batch)) {
      keylessTopics.add(topic);
      if (!allowsDuplicates.test(topic)) {
        rejection =
            new PolicyViolationException(
                "a KafkaJS retry can duplicate a record without a key: set a key on each record, or"
                    + " run 'ebb topics %s --at-least-once'".formatted(topic.name()));
      }
    }
    checkPartitionCount(topic, response.index(), batch);
    List<Message> messages = batch.decoded().messages();
    messages.forEach(
        message -> checksum += HashCommon.murmurHash3(RecordFingerprint.of(message).checksum()));
    var encoded = new ValidBatch(batch.logged(), batch.decoded().removeMessages());
    var identity = KafkaJsIdentity.of(messages, arrivalMs);
    writes.add(new DeferredWrite(topic, encoded, identity, response, callbackFactory));
  }

  /** Rejects the added batches too, since another batch of the request has failed. */
  void rejectRequest(ApiException error) {
    if (rejection == null) {
      rejection = error;
    }
  }

  /** Returns the batches to write, or none after passing each response to {@code onRejection}. */
  List<KafkaJsWriter.Write> finishBatches(
      BiConsumer<PartitionProduceResponse, ApiException> onRejection) {
    ApiException error = rejection;
    if (error != null) {
      writes.forEach(write -> onRejection.accept(write.response(), error));
      return List.of();
    }
    return writes.stream().map(this::createWrite).toList();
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

  private KafkaJsWriter.Write createWrite(DeferredWrite write) {
    ProducerBatch sent = write.batch().logged();
    var request = RecordFingerprint.ofRequest(sent.lastRecord().timestampMs(), checksum);
    ProducerBatch logged =
        sent.withSession(sent.sessionId(), request)
            .withFingerprint(write.identity().fingerprint())
            .alignWithSequenceReset();
    return new KafkaJsWriter.Write(
        write.topic(),
        new SequenceGaps.Sender(connectionId, write.topic().name(), write.response().index()),
        new ValidBatch(logged, write.batch().decoded()),
        write.identity(),
        keylessTopics.contains(write.topic()),
        write.callbackFactory().get());
  }

  private static boolean hasKeylessRecord(ValidBatch batch) {
    return batch.decoded().messages().stream().anyMatch(message -> message.key() == null);
  }
}
