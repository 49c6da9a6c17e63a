package dev.ebb.cli.connect;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.topics.SourceRoute;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.gateway.rpc.SourceWriter;
import java.io.IOException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Copies a Kafka topic into an input topic. It stores nothing itself: the tasks hold its offsets.
 */
final class KafkaSource implements AutoCloseable {
  /** While a partition is idle, windows close up to about three of these later. */
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);

  private static final int THREAD_COUNT = SourceRoute.MAX_CONCURRENT_REQUESTS / 2;

  private interface PartitionAction {
    void run(TopicPartition partition, PartitionCopier copier)
        throws IOException, InterruptedException;
  }

  private final String inputTopic;
  private final KafkaOptions kafka;
  private final SourceStart start;
  private final RetryingClient client;
  private final Admin admin;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Metric connectionMetric;
  private final Map<TopicPartition, PartitionCopier> copiers = new ConcurrentHashMap<>();
  private final ExecutorService copyExecutor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final ExecutorService heartbeatExecutor = Executors.newSingleThreadExecutor();

  /** Ebb's time at its latest answer to heartbeats. */
  private volatile long clusterTimeMs;

  private double connectionCount;

  KafkaSource(
      String inputTopic,
      KafkaOptions kafka,
      @Nullable OffsetDateTime startTime,
      RetryingClient client,
      Admin admin,
      KafkaConsumer<byte[], byte[]> consumer) {
    this.inputTopic = inputTopic;
    this.kafka = kafka;
    this.client = client;
    this.admin = admin;
    this.consumer = consumer;
    start = new SourceStart(consumer, kafka, startTime);
    connectionMetric =
        consumer.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
            .findAny()
            .orElseThrow();
  }

  /** Returns only by an exception. */
  void copyTopic() throws IOException, InterruptedException {
    TopicDescription description = KafkaClients.describeTopic(admin, kafka.getTopic());
    addNewPartitions(description);
    Future<?> heartbeats =
        heartbeatExecutor.submit(
            () -> {
              while (true) {
                sendHeartbeats(Map.copyOf(copiers));
                Thread.sleep(HEARTBEAT_INTERVAL);
              }
            });
    while (!heartbeats.isDone()) {
      try {
        copyNextRecords(description);
      } catch (OffsetOutOfRangeException e) {
        handleMissingOffsets(e);
      }
    }
    awaitResult(heartbeats, "cannot report the progress of '" + description.name() + "'");
  }

  @Override
  public void close() {
    heartbeatExecutor.shutdownNow();
    copyExecutor.shutdownNow();
  }

  private void copyNextRecords(TopicDescription description)
      throws IOException, InterruptedException {
    seekMismatchedPartitions();
    ConsumerRecords<byte[], byte[]> records = KafkaClients.pollRecords(consumer);
    // A broker that was restored from a copy of its disk repeats its leader epochs, so the consumer
    // notices nothing.
    if (hasNewConnections()) {
      copiers.values().forEach(PartitionCopier::requestSeek);
    }
    // The consumer follows the name, and a new topic's records must not get the old one's id.
    addNewPartitions(describeSameTopic(description));
    copyRecords(records);
    copiers.forEach(
        (partition, copier) -> copier.setConsumerPosition(consumer.position(partition)));
  }

  private boolean hasNewConnections() {
    double previousCount = connectionCount;
    connectionCount = (Double) connectionMetric.metricValue();
    return connectionCount > previousCount;
  }

  /** Rethrows {@code failure} if retention has caused it, and not a truncation. */
  private void handleMissingOffsets(OffsetOutOfRangeException failure)
      throws IOException, InterruptedException {
    Map<TopicPartition, OffsetAndMetadata> divergentOffsets =
        failure instanceof LogTruncationException truncation
            ? truncation.divergentOffsets()
            : Map.of();
    for (var end : consumer.endOffsets(failure.partitions()).entrySet()) {
      PartitionCopier copier = Objects.requireNonNull(copiers.get(end.getKey()));
      OffsetAndMetadata divergent = divergentOffsets.get(end.getKey());
      if (!(failure instanceof LogTruncationException)
          && copier.getPosition().offset() <= end.getValue()) {
        throw failure;
      }
      copier.acceptTruncation(divergent == null ? end.getValue() : divergent.offset());
    }
    // The failed poll has discarded the records of the other partitions.
    copiers.values().forEach(PartitionCopier::requestSeek);
  }

  private TopicDescription describeSameTopic(TopicDescription earlier)
      throws IOException, InterruptedException {
    TopicDescription latest = KafkaClients.describeTopic(admin, earlier.name());
    if (!latest.topicId().equals(earlier.topicId())) {
      throw new IOException(
          "the Kafka topic '" + earlier.name() + "' was deleted and created again");
    }
    return latest;
  }

  /** Ebb must know all partitions before the records of any can advance a watermark. */
  private void addNewPartitions(TopicDescription description)
      throws IOException, InterruptedException {
    List<TopicPartition> partitions = KafkaClients.listPartitions(description);
    var added = new HashMap<TopicPartition, PartitionCopier>();
    for (TopicPartition partition : partitions) {
      if (!copiers.containsKey(partition)) {
        added.put(
            partition,
            new PartitionCopier(
                client, inputTopic, description.topicId(), partition, kafka.isLossAllowed()));
      }
    }
    if (added.isEmpty()) {
      return;
    }
    consumer.assign(partitions);
    seekToStoredOffsets(added);
    if (copiers.isEmpty()) {
      new StoredStartTime(client, inputTopic, description.topicId())
          .applyRequest(
              start.getStartTimeMs(),
              added.values().stream().map(PartitionCopier::getPosition).toList());
    }
    // Only partitions after the last one with an offset count as added, even after a crash here.
    TopicPartition last = findLastPartition(added);
    sendHeartbeats(Map.of(last, Objects.requireNonNull(added.get(last))));
    sendHeartbeats(added);
    copiers.putAll(added);
  }

  private void seekMismatchedPartitions() throws IOException, InterruptedException {
    var selected = new HashMap<>(copiers);
    selected.values().removeIf(copier -> !copier.needsSeek());
    if (!selected.isEmpty()) {
      seekToStoredOffsets(selected);
    }
  }

  private void seekToStoredOffsets(Map<TopicPartition, PartitionCopier> selected)
      throws IOException, InterruptedException {
    var all = new HashMap<>(copiers);
    all.putAll(selected);
    loadOffsets(selected);
    // A backup may precede the source's first run, and then the other offsets are gone as well.
    if (selected.size() < all.size()
        && !selected.values().stream().allMatch(KafkaSource::hasOffset)) {
      loadOffsets(all);
    }
    int lastStoredIndex =
        all.entrySet().stream()
            .filter(entry -> hasOffset(entry.getValue()))
            .mapToInt(entry -> entry.getKey().partition())
            .max()
            .orElse(Integer.MAX_VALUE);
    var starts = listOffsets(selected.keySet(), OffsetSpec.earliest());
    var ends = listOffsets(selected.keySet(), OffsetSpec.latest());
    for (var entry : selected.entrySet()) {
      TopicPartition partition = entry.getKey();
      var log =
          new SourceStart.LogState(
              Objects.requireNonNull(starts.get(partition)).offset(),
              Objects.requireNonNull(ends.get(partition))
                  .leaderEpoch()
                  .orElse(SourcePosition.NO_LEADER_EPOCH));
      SourceStart.SeekResult result =
          start.seekToStart(
              partition,
              entry.getValue().getPosition(),
              log,
              partition.partition() > lastStoredIndex);
      entry.getValue().finishSeek(result.offset(), result.awaitedTimeMs());
    }
  }

  private Map<TopicPartition, ListOffsetsResultInfo> listOffsets(
      Set<TopicPartition> partitions, OffsetSpec spec) throws IOException, InterruptedException {
    Map<TopicPartition, OffsetSpec> query =
        partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> spec));
    return awaitResult(admin.listOffsets(query).all(), "cannot list Kafka's offsets");
  }

  /** Reads the last partition's offset last, since a second instance stores it first. */
  private void loadOffsets(Map<TopicPartition, PartitionCopier> selected)
      throws IOException, InterruptedException {
    var others = new HashMap<>(selected);
    PartitionCopier last = Objects.requireNonNull(others.remove(findLastPartition(selected)));
    runForEach(others, (_, copier) -> copier.loadOffset());
    last.loadOffset();
  }

  private static boolean hasOffset(PartitionCopier copier) {
    return copier.getPosition().offset() != SourceWriter.NO_OFFSET;
  }

  private static TopicPartition findLastPartition(Map<TopicPartition, PartitionCopier> selected) {
    return Collections.max(selected.keySet(), Comparator.comparingInt(TopicPartition::partition));
  }

  private void copyRecords(ConsumerRecords<byte[], byte[]> records)
      throws IOException, InterruptedException {
    var selected = new HashMap<>(copiers);
    selected.keySet().retainAll(records.partitions());
    runForEach(selected, (partition, copier) -> copier.appendRecords(records.records(partition)));
  }

  private void sendHeartbeats(Map<TopicPartition, PartitionCopier> selected)
      throws IOException, InterruptedException {
    long timeMs = clusterTimeMs;
    // These ends include open transactions, whose records may yet arrive.
    var ends = listOffsets(selected.keySet(), OffsetSpec.latest());
    selected.forEach(
        (partition, copier) ->
            copier.setLatestEnd(
                new PartitionCopier.EndOffset(
                    Objects.requireNonNull(ends.get(partition)).offset(), timeMs)));
    for (List<PartitionCopier> group :
        selected.values().stream()
            .gather(Gatherers.windowFixed(SourceRoute.MAX_HEARTBEAT_COUNT))
            .toList()) {
      postHeartbeats(group);
    }
  }

  private void postHeartbeats(List<PartitionCopier> group)
      throws IOException, InterruptedException {
    var heartbeats = new LinkedHashMap<PartitionCopier, SourceRoute.Heartbeat>();
    group.forEach(
        copier -> copier.beginHeartbeat().ifPresent(each -> heartbeats.put(copier, each)));
    JsonNode response = Json.MAPPER.missingNode();
    try {
      response =
          client.postJson(
              "/source-heartbeats/" + RetryingClient.encodeText(inputTopic), heartbeats.values());
      clusterTimeMs = response.path("time_ms").asLong();
    } finally {
      int index = 0;
      for (var entry : heartbeats.entrySet()) {
        entry
            .getKey()
            .finishHeartbeat(
                entry.getValue(),
                response.path("offsets").path(index++).asLong(SourceWriter.NO_OFFSET));
      }
    }
  }

  private void runForEach(Map<TopicPartition, PartitionCopier> selected, PartitionAction action)
      throws IOException, InterruptedException {
    var results = new HashMap<TopicPartition, Future<?>>();
    selected.forEach(
        (partition, copier) ->
            results.put(
                partition,
                copyExecutor.submit(
                    () -> {
                      action.run(partition, copier);
                      return partition;
                    })));
    for (var result : results.entrySet()) {
      awaitResult(result.getValue(), "cannot copy " + result.getKey());
    }
  }

  private static <T> T awaitResult(Future<T> future, String failureDescription)
      throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw new IOException(
          failureDescription + ": " + Objects.requireNonNull(e.getCause()).getMessage(), e);
    }
  }
}
