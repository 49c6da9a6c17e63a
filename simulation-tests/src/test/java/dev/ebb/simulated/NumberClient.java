package dev.ebb.simulated;

import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Produces consecutive numbers, and consumes every output without ever resetting its offsets. It
 * asks all workers, and unlike the exact client it tolerates a history that was abandoned.
 */
final class NumberClient {
  final TreeSet<Long> acknowledged = new TreeSet<>();

  private final SimulatedCluster cluster;
  private final Map<String, List<Long>> receivedByTopic = new TreeMap<>();
  private final TreeSet<Long> retriedNumbers = new TreeSet<>();
  private long nextNumber;
  private boolean isProducing = true;

  NumberClient(SimulatedCluster cluster) {
    this.cluster = cluster;
    var topics = new CompletableFuture<List<TopicDescriptor>>();
    callWorkers(service -> topics.complete(service.getTopics()));
    for (TopicDescriptor topic : cluster.getSimulation().await(topics)) {
      if (topic.isInput()) {
        cluster.getLoop().schedulePeriodically(Duration.ofMillis(20), () -> produceNumber(topic));
      } else {
        IntStream.range(0, topic.partitionCount()).forEach(index -> startConsumer(topic, index));
      }
    }
  }

  static Message toMessage(long number) {
    return new Message(null, Bytes.wrap(Codecs.LONG.toByteArray(number)));
  }

  static long toNumber(Message message) {
    return Codecs.LONG.decode(new Decoder(message.value()));
  }

  long getNextNumber() {
    return nextNumber;
  }

  /** Sends {@code number} until it is acknowledged. The others are sent once. */
  void retryUntilAcknowledged(long number) {
    retriedNumbers.add(number);
  }

  void stopProducing() {
    isProducing = false;
  }

  void resumeProducing() {
    isProducing = true;
  }

  List<Long> listReceived(String topic, long minNumber) {
    return receivedByTopic.get(topic).stream().filter(number -> number >= minNumber).toList();
  }

  /** Each number has its own producer, so a batch that is refused or lost holds up no other. */
  private void produceNumber(TopicDescriptor topic) {
    retriedNumbers.removeAll(acknowledged);
    retriedNumbers.headSet(nextNumber).forEach(number -> sendNumber(topic, number));
    if (isProducing) {
      sendNumber(topic, nextNumber++);
    }
  }

  private void sendNumber(TopicDescriptor topic, long number) {
    var payload = Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(List.of(toMessage(number))));
    var batch = new ProducerBatch(number, (short) 0, 0, 1, number, payload);
    Consumer<ProduceResult> callback =
        result -> {
          if (result instanceof ProduceResult.Acknowledged) {
            acknowledged.add(number);
          }
        };
    callWorkers(
        service -> service.produce(topic, (int) number % topic.partitionCount(), batch, callback));
  }

  private void startConsumer(TopicDescriptor topic, int partition) {
    List<Long> received = receivedByTopic.computeIfAbsent(topic.name(), _ -> new ArrayList<>());
    long[] nextOffset = {0};
    Consumer<FetchResult> callback =
        result -> {
          if (result instanceof FetchResult.Records records
              && records.baseOffset() >= nextOffset[0]) {
            // A timer's dead letter has no value.
            records.messages().stream()
                .filter(
                    message ->
                        message.value() != null || !topic.name().equals(Pipeline.DEAD_LETTER_TOPIC))
                .forEach(message -> received.add(toNumber(message)));
            nextOffset[0] = records.baseOffset() + records.messages().size();
          }
        };
    cluster
        .getLoop()
        .schedulePeriodically(
            Duration.ofMillis(100),
            () ->
                callWorkers(
                    service -> service.fetch(topic, partition, nextOffset[0], 1 << 16, callback)));
  }

  private void callWorkers(Consumer<TopicService> request) {
    cluster.listNodes(SimulatedNode::isWorker).forEach(node -> node.call(request));
  }
}
