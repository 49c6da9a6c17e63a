package dev.ebb.gateway.handler;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.TopicService.Leader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Collects the results of one Produce request, and responds when all are known.
 *
 * <p>A client retries at once if an error names a newer leader, and otherwise backs off for 100 ms
 * or more. So if a partition is between two leaders, the response waits briefly for the new one.
 */
final class PendingProduce {
  private static final Duration LEADER_TIMEOUT = Duration.ofMillis(100);
  private static final Duration LEADER_POLL_INTERVAL = Duration.ofMillis(2);

  private final EventLoop loop;
  private final TopicDirectory directory;
  private final SequenceGaps gaps;
  private final RedirectDelays redirectDelays;
  private final RetryThrottle throttle;
  private final PersistenceMarks marks;
  private final short markCode;
  private final Exchange exchange;
  private final Consumer<ProduceResponseData> onComplete;
  private final ProduceResponseData response = new ProduceResponseData();
  private final List<Redirect> unresolvedRedirects = new ArrayList<>();

  /** One step per awaited result, and one for the handler's pass over the request. */
  private int pendingStepCount = 1;

  private long refusedBytes;
  private boolean hasOfferedAll;
  private boolean redirectsLibrdkafka;

  PendingProduce(
      EventLoop loop,
      TopicDirectory directory,
      SequenceGaps gaps,
      RedirectDelays redirectDelays,
      RetryThrottle throttle,
      PersistenceMarks marks,
      short markCode,
      Exchange exchange,
      Consumer<ProduceResponseData> onComplete) {
    this.loop = loop;
    this.directory = directory;
    this.gaps = gaps;
    this.redirectDelays = redirectDelays;
    this.throttle = throttle;
    this.marks = marks;
    this.markCode = markCode;
    this.exchange = exchange;
    this.onComplete = onComplete;
  }

  /** Adds a topic to the response, and returns the list for its partitions. */
  List<PartitionProduceResponse> addTopic(String name) {
    var topic = new TopicProduceResponse().setName(name);
    response.responses().add(topic);
    return topic.partitionResponses();
  }

  /**
   * Returns a callback that the response waits for, and that fills in {@code partition}.
   *
   * @param batch null if the client is KafkaJS, or the batch was not decoded
   */
  Consumer<ProduceResult> expectResult(
      TopicDescriptor topic,
      PartitionProduceResponse partition,
      int sizeBytes,
      PersistenceMarks.@Nullable BatchRange batch) {
    pendingStepCount++;
    var sender =
        new SequenceGaps.Sender(exchange.getConnectionId(), topic.name(), partition.index());
    return result -> {
      if (!(result instanceof ProduceResult.Acknowledged) || !hasOfferedAll) {
        exchange.releaseResponses();
      }
      boolean mustRenumber =
          result instanceof ProduceResult.AfterGap position
              && batch != null
              && exchange.isJavaClient()
              && !directory.mayHaveLostBatches(topic, partition.index())
              && gaps.tryRequestRenumbering(sender, position, batch);
      if (mustRenumber) {
        // The client raises its epoch only if the log start offset is known. After its last retry,
        // it passes the message to the application instead.
        partition
            .setErrorCode(Errors.UNKNOWN_PRODUCER_ID.code())
            .setLogStartOffset(0)
            .setErrorMessage(
                "outcome unknown: an earlier attempt may have stored these records, and the"
                    + " producer needs a new epoch, since it has given up a preceding batch");
        completeStep();
        return;
      }
      switch (gaps.translateResult(sender, result, batch)) {
        case ProduceResult.Acknowledged(long baseOffset) -> partition.setBaseOffset(baseOffset);
        case ProduceResult.NotLeader() -> {
          partition.setErrorCode(
              batch == null
                  ? Errors.NOT_LEADER_OR_FOLLOWER.code()
                  : marks.chooseRedirectCode(markCode, sender, batch));
          // The Java client's sender thread spins for as long as a retry is in flight.
          if (!directory.isRecovering(topic, partition.index())) {
            unresolvedRedirects.add(new Redirect(topic, partition));
          }
        }
        case ProduceResult.Refused() -> {
          // A sequence error would make the client renumber its batches, and duplicate some.
          partition
              .setErrorCode(Errors.NOT_ENOUGH_REPLICAS.code())
              .setErrorMessage(
                  "backpressure: the partition has no capacity, or awaits an earlier batch");
          refusedBytes += Math.max(1, sizeBytes);
        }
        case ProduceResult.StaleEpoch() ->
            partition.setErrorCode(Errors.INVALID_PRODUCER_EPOCH.code());
        case ProduceResult.Position _, ProduceResult.LastRequest _ ->
            throw new IllegalStateException("a batch has no records");
        case ProduceResult.ReusedSequence() ->
            partition
                // Only this error makes kafka-python take a new producer id, and go on.
                .setErrorCode(
                    KafkaJsRequest.isKafkaPython(exchange)
                        ? Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code()
                        : Errors.INVALID_RECORD.code())
                .setErrorMessage(
                    "other records are stored under the batch's sequence numbers: create a new"
                        + " producer");
        // A delayed connection may yet deliver a missing batch, and an earlier attempt of this one.
        case ProduceResult.OutcomeUnknown _, ProduceResult.AfterGap _ ->
            partition
                .setErrorCode(Errors.UNKNOWN_SERVER_ERROR.code())
                .setErrorMessage(
                    "outcome unknown: an earlier attempt may have stored these records, so this one"
                        + " has not");
      }
      completeStep();
    };
  }

  /** Ends the handler's pass. An acknowledgement within it is that of a retry. */
  void finishOffers() {
    hasOfferedAll = true;
    completeStep();
  }

  private void completeStep() {
    if (--pendingStepCount == 0) {
      if (refusedBytes > 0) {
        response.setThrottleTimeMs(throttle.scheduleRetryMs(refusedBytes));
      }
      respondWhenLeadersAreKnown(loop.getNanoTime() + LEADER_TIMEOUT.toNanos());
    }
  }

  private void respondWhenLeadersAreKnown(long deadlineNanos) {
    if (exchange.isOpen()) {
      unresolvedRedirects.removeIf(this::tryAddLeaderHint);
      if (!unresolvedRedirects.isEmpty() && loop.getNanoTime() - deadlineNanos < 0) {
        loop.schedule(LEADER_POLL_INTERVAL, () -> respondWhenLeadersAreKnown(deadlineNanos));
        return;
      }
    }
    if (redirectsLibrdkafka) {
      redirectDelays.sendRedirect(exchange, response);
    } else {
      onComplete.accept(response);
    }
  }

  private boolean tryAddLeaderHint(Redirect redirect) {
    Leader leader = directory.findRemoteLeader(redirect.topic(), redirect.partition().index());
    if (leader != null) {
      LeaderHints.addHint(leader, redirect.partition(), response, exchange.getVersion());
      redirectsLibrdkafka |=
          markCode != Errors.NOT_LEADER_OR_FOLLOWER.code()
              && redirect.partition().errorCode() != Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND.code();
    }
    return leader != null;
  }

  private record Redirect(TopicDescriptor topic, PartitionProduceResponse partition) {}
}
