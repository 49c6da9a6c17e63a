package dev.ebb.gateway.handler;

import dev.ebb.gateway.batch.BatchHeader;
import dev.ebb.gateway.batch.BatchValidator.ValidBatch;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Defers the writes of one KafkaJS request, and rejects all of them if a record has no key.
 *
 * <p>KafkaJS assigns a keyless record to another partition in each retry, where sequence numbers
 * cannot deduplicate it. After any error, it also rolls back the sequence numbers of all the
 * request's partitions, so a partial write would make the next request fail.
 */
final class KafkaJsRequest {
  private static final short MAX_PRODUCE_VERSION = 7;
  private static final String KAFKA_PYTHON_CLIENT_ID_PREFIX = "kafka-python";

  private record DeferredWrite(PartitionProduceResponse response, Runnable action) {}

  private final Predicate<TopicDescriptor> allowsDuplicates;
  private final List<DeferredWrite> writes = new ArrayList<>();
  private @Nullable ApiException rejection;

  KafkaJsRequest(Predicate<TopicDescriptor> allowsDuplicates) {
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
    if (topic.partitionCount() > 1 && mayBeRepartitioned(batch) && !allowsDuplicates.test(topic)) {
      rejection =
          new PolicyViolationException(
              "a KafkaJS retry can duplicate a record without a key: set a key on each record, or"
                  + " run"
                  + " 'ebb topics %s --at-least-once'".formatted(topic.name()));
    }
    var encoded = new ValidBatch(batch.logged(), batch.decoded().removeMessages());
    writes.add(new DeferredWrite(response, () -> forwarder.accept(encoded)));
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

  /**
   * KafkaJS writes leader epoch 0. aiokafka, which also matches {@link #matchesClient}, writes -1.
   */
  private static boolean mayBeRepartitioned(ValidBatch batch) {
    return BatchHeader.readLeaderEpoch(batch.logged().payload()) == 0
        && batch.decoded().messages().stream().anyMatch(message -> message.key() == null);
  }
}
