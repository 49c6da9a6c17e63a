package dev.ebb.simulated.client;

import dev.ebb.api.Message;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.workload.Event;
import dev.ebb.simulated.workload.Workload;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.TopicService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Produces a workload's events, consumes all of its outputs, and keeps rereading them. */
public final class SimulatedClient {
  private static final Duration SEND_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_EVENTS_PER_INTERVAL = 5;
  private static final Duration REREAD_INTERVAL = Duration.ofMillis(100);
  private static final int REREAD_DISTANCE = 10;

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final RandomGenerator random;
  private final List<PartitionProducer> producers = new ArrayList<>();
  private final List<OutputHistory> histories = new ArrayList<>();
  private final int[] sentCounts = new int[Event.KEY_COUNT];
  private int activeKeyCount = Event.KEY_COUNT;
  private int partitionShift;

  /** Starts the client on a cluster that is ready. */
  public SimulatedClient(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
    random = cluster.getLoop().getRandom();
    for (TopicService.TopicDescriptor topic : fetchTopics()) {
      for (int partition = 0; topic.isInput() && partition < topic.partitionCount(); partition++) {
        producers.add(new PartitionProducer(cluster, topic, partition));
      }
      if (!topic.isInput()) {
        addHistories(topic);
      }
    }
    startConsumers();
    cluster.getLoop().schedulePeriodically(SEND_INTERVAL, this::sendEvents);
    cluster.getLoop().schedulePeriodically(REREAD_INTERVAL, this::rereadRecentRecords);
  }

  /** Limits new events to the keys below {@code keyCount}. Zero stops the input. */
  public void setActiveKeyCount(int keyCount) {
    activeKeyCount = keyCount;
  }

  /** Returns the number of events of each key, unacknowledged ones too. */
  public int[] countSentEvents() {
    return sentCounts.clone();
  }

  /** Returns the number of acknowledged events of each key. */
  public int[] countAcknowledgedEvents() {
    int[] counts = sentCounts.clone();
    for (PartitionProducer producer : producers) {
      producer
          .listUnacknowledgedMessages()
          .forEach(message -> counts[Event.fromMessage(message).key()]--);
    }
    return counts;
  }

  public boolean isFullyAcknowledged() {
    return producers.stream().allMatch(PartitionProducer::isFullyAcknowledged);
  }

  /** Returns whether every event is acknowledged, and all its outputs have arrived. */
  public boolean isComplete() {
    return isFullyAcknowledged() && workload.isComplete(sentCounts);
  }

  /** Starts a consumer of each output partition, and returns whether all have caught up. */
  public BooleanSupplier startConsumers() {
    List<PartitionConsumer> consumers =
        histories.stream().map(history -> new PartitionConsumer(cluster, history)).toList();
    return () -> consumers.stream().allMatch(PartitionConsumer::isCaughtUp);
  }

  /** Consumes each output partition that a deploy adds, as soon as a worker lists it. */
  public void followAddedPartitions() {
    cluster
        .getLoop()
        .schedulePeriodically(
            Duration.ofSeconds(1),
            () ->
                cluster
                    .listNodes(SimulatedNode::isWorker)
                    .forEach(node -> node.call(this::consumeAddedPartitions)));
  }

  private void consumeAddedPartitions(TopicService service) {
    int knownCount = histories.size();
    service.getTopics().stream().filter(topic -> !topic.isInput()).forEach(this::addHistories);
    for (OutputHistory history : histories.subList(knownCount, histories.size())) {
      var _ = new PartitionConsumer(cluster, history);
    }
  }

  private void addHistories(TopicService.TopicDescriptor topic) {
    int knownCount =
        (int)
            histories.stream().filter(history -> history.topic.name().equals(topic.name())).count();
    for (int partition = knownCount; partition < topic.partitionCount(); partition++) {
      histories.add(
          new OutputHistory(
              topic, partition, message -> workload.verifyOutput(topic.name(), message)));
    }
  }

  private List<TopicService.TopicDescriptor> fetchTopics() {
    var topics = new CompletableFuture<List<TopicService.TopicDescriptor>>();
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.call(service -> topics.complete(service.getTopics()));
    }
    return cluster.getSimulation().await(topics);
  }

  /** Most events arrive at a partition that does not own their key, and must be handed on. */
  private void sendEvents() {
    if (isFullyAcknowledged()) {
      // An acknowledged event precedes all later ones, through whichever partition they arrive.
      partitionShift = random.nextInt(producers.size());
    }
    int eventCount = activeKeyCount == 0 ? 0 : random.nextInt(MAX_EVENTS_PER_INTERVAL + 1);
    for (int count = 0; count < eventCount; count++) {
      int key = random.nextInt(1 + random.nextInt(activeKeyCount));
      producers
          .get((key + partitionShift) % producers.size())
          .addMessage(new Event(key, sentCounts[key]++, 0, 0).toMessage());
    }
    producers.forEach(PartitionProducer::flushMessages);
  }

  /** Accepts one jump in each partition's offsets. */
  public void allowRestoreJump() {
    histories.forEach(OutputHistory::allowRestoreJump);
  }

  /** Returns every output record that this client has read so far. */
  public Map<OutputOffset, Message> copyOutputs() {
    var outputs = new HashMap<OutputOffset, Message>();
    for (OutputHistory history : histories) {
      history.forEachRecord(
          (offset, message) ->
              outputs.put(
                  new OutputOffset(history.topic.name(), history.partition, offset), message));
    }
    return outputs;
  }

  /** Identifies one record of an output topic. */
  public record OutputOffset(String topic, int partition, long offset) {}

  /** Asks every worker, since one that has been replaced may still answer. */
  private void rereadRecentRecords() {
    OutputHistory history = histories.get(random.nextInt(histories.size()));
    long offset = Math.max(0, history.getEndOffset() - random.nextInt(REREAD_DISTANCE));
    Consumer<FetchResult> callback =
        result -> {
          if (result instanceof FetchResult.Records records) {
            history.addRecords(records);
          }
        };
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.callPartition(
          history.topic,
          history.partition,
          service -> service.fetch(history.topic, history.partition, offset, 1024, callback));
    }
  }
}
