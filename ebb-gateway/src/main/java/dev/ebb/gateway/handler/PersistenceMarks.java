package dev.ebb.gateway.handler;

import dev.ebb.gateway.handler.SequenceGaps.Sender;
import dev.ebb.worker.format.ProducerPosition;
import dev.ebb.worker.topic.ProducerBatch;
import java.util.LinkedHashMap;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Chooses the error code of a redirect. A redirected batch may be stored, but librdkafka reports
 * its records as not persisted after every Kafka error that makes it look for the leader. Only its
 * own code for a transport failure marks them as possibly persisted, which they then remain. That
 * code uses up a retry, so a batch gets it once.
 */
final class PersistenceMarks {
  private static final short LIBRDKAFKA_TRANSPORT_ERROR = -195;
  private static final int MAX_SENDER_COUNT = 100_000;

  /** The numbers of a batch. */
  record BatchRange(long producerId, int epoch, int baseSequence, int endSequence) {
    static BatchRange of(ProducerBatch batch) {
      return new BatchRange(
          batch.producerId(), batch.producerEpoch(), batch.baseSequence(), batch.getEndSequence());
    }
  }

  /** The consecutive batches of each sender that have been marked. */
  private final LinkedHashMap<Sender, BatchRange> markedRanges = new LinkedHashMap<>();

  /** Returns the error code of a batch's first redirect. */
  static short chooseMarkCode(ProduceRequestData request, Exchange exchange) {
    if (request.acks() == 0) {
      return Errors.NOT_LEADER_OR_FOLLOWER.code();
    }
    String softwareName = exchange.getSoftwareName();
    if (softwareName.contains("rdkafka") || softwareName.startsWith("confluent-kafka")) {
      return LIBRDKAFKA_TRANSPORT_ERROR;
    }
    // An application can rename librdkafka, which always writes leader epoch 0. Another such client
    // would fail at an unknown code, so this one marks the batch, and its retry is redirected.
    return !softwareName.isEmpty()
            && !exchange.isJavaClient()
            && !KafkaJsRequest.isKafkaPython(exchange)
            && KafkaJsRequest.hasLeaderEpochZero(request)
        ? Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND.code()
        : Errors.NOT_LEADER_OR_FOLLOWER.code();
  }

  short chooseRedirectCode(short markCode, Sender sender, BatchRange batch) {
    if (markCode == Errors.NOT_LEADER_OR_FOLLOWER.code()
        || batch.producerId() == ProducerBatch.NO_PRODUCER_ID) {
      return Errors.NOT_LEADER_OR_FOLLOWER.code();
    }
    BatchRange marked = markedRanges.get(sender);
    int baseSequence = batch.baseSequence();
    if (marked != null
        && marked.epoch() == batch.epoch()
        && marked.producerId() == batch.producerId()) {
      int markedCount =
          ProducerPosition.subtractSequences(marked.endSequence(), marked.baseSequence());
      int index = ProducerPosition.subtractSequences(batch.baseSequence(), marked.baseSequence());
      if (index < markedCount) {
        return Errors.NOT_LEADER_OR_FOLLOWER.code();
      }
      if (index == markedCount) {
        baseSequence = marked.baseSequence();
      }
    }
    markedRanges.put(
        sender,
        new BatchRange(batch.producerId(), batch.epoch(), baseSequence, batch.endSequence()));
    if (markedRanges.size() > MAX_SENDER_COUNT) {
      markedRanges.pollFirstEntry();
    }
    return markCode;
  }
}
