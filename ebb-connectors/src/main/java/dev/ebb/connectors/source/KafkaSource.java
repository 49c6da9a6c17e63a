package dev.ebb.connectors.source;

import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.catalog.SourceAssignment;
import dev.ebb.cluster.control.ConnectorReport.Problem;
import dev.ebb.cluster.control.ConnectorReport.Severity;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.connectors.common.CoalescedAction;
import dev.ebb.connectors.common.ConnectorEnvironment;
import dev.ebb.connectors.common.ConnectorException;
import dev.ebb.connectors.common.ConnectorRuntime;
import dev.ebb.gateway.rpc.SourceWriter;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Copies the Kafka partitions of one worker's tasks. It fetches at each tick, so that the records
 * of all partitions form one wave, and in between for the partitions that are behind.
 */
public final class KafkaSource implements ConnectorRuntime {
  private static final long COMMIT_INTERVAL_MS = 5000;
  private static final long MAX_END_OFFSET_AGE_MS = 1000;

  interface Preparer {
    SourceAssignment prepareAssignment(Connector connector)
        throws IOException, InterruptedException;
  }

  private record Entry(PartitionCopier copier, int epoch) {}

  private final SourceServices services;
  private final EventLoop loop;
  private final ConnectorDefinition definition;
  private final Preparer preparer;
  private final Brokers brokers;
  private final Fetcher fetcher;
  private final OffsetCommitter committer;
  private final CoalescedAction catchUp;
  private final SourceBudget budget = new SourceBudget();
  private final Map<Integer, Entry> entriesByPartition = new TreeMap<>();
  private @Nullable SourceAssignment assignment;
  private TopicDescriptor topic;
  private long commitTimeMs;
  private long copiedRecords;
  private long skippedRecords;
  private boolean isTickAwaited;
  private boolean hasOfferedInput;

  KafkaSource(SourceServices services, ConnectorDefinition definition, Preparer preparer) {
    this.services = services;
    this.definition = definition;
    this.preparer = preparer;
    loop = services.loop();
    brokers = services.brokers();
    topic = new TopicDescriptor(definition.topic(), true, 0);
    fetcher = new Fetcher(loop, brokers, this::finishResponse);
    committer = new OffsetCommitter(loop, brokers, services.groupId(), definition.target());
    catchUp = new CoalescedAction(loop, () -> copyRecords(PartitionCopier::isBehind));
  }

  /** Blocks during the login. */
  public static KafkaSource connect(
      ConnectorEnvironment environment,
      ConnectorDefinition definition,
      Map<String, String> properties) {
    String defaultGroupId =
        "ebb-source:" + environment.control().getClusterId() + ":" + definition.topic();
    var services =
        new SourceServices(
            environment.loop(),
            environment.topics().getInputSchedule(),
            environment.topics()::produce,
            environment.pendingBatches(),
            NetworkBrokers.connect(definition.target(), properties),
            properties.getOrDefault("group.id", defaultGroupId));
    return new KafkaSource(
        services, definition, new WorkerPreparer(environment, properties, defaultGroupId));
  }

  @Override
  public boolean needsPreparation(Connector connector) {
    return connector.state() == Connector.State.PREPARING
        || (assignment != null && isSameTopic(assignment) && isOutdated(assignment));
  }

  @Override
  public ConnectorChange prepareConnector(Connector connector)
      throws IOException, InterruptedException {
    return new ConnectorChange.PrepareSource(
        connector.revision(), preparer.prepareAssignment(connector));
  }

  @Override
  public void assignPartitions(
      Connector connector, TopicDescriptor latestTopic, Map<Integer, Integer> epochsByPartition) {
    SourceAssignment latest = connector.assignment();
    if (connector.state() != Connector.State.PREPARED || latest == null) {
      return;
    }
    assignment = latest;
    topic = latestTopic;
    for (int partition = 0; partition < latest.getPartitionCount(); partition++) {
      Integer epoch = epochsByPartition.get(partition % Math.max(1, topic.partitionCount()));
      Entry entry = entriesByPartition.get(partition);
      if (entry != null && (epoch == null || epoch != entry.epoch)) {
        stopCopier(partition);
      }
      if (epoch != null && !entriesByPartition.containsKey(partition)) {
        startCopier(latest, partition, epoch);
      }
    }
    budget.setPartitionCount(entriesByPartition.size());
    awaitTick();
  }

  @Override
  public Progress takeProgress() {
    List<PartitionCopier> copiers = listCopiers(_ -> true);
    long nowMs = loop.getWallTimeMs();
    List<PartitionCopier> waiting =
        listCopiers(copier -> nowMs - copier.getEndOffsetTimeMs() > MAX_END_OFFSET_AGE_MS);
    if (!waiting.isEmpty()) {
      fetcher.updateEndOffsets(waiting);
      brokers.requestMetadata();
    }
    if (Math.abs(nowMs - commitTimeMs) >= COMMIT_INTERVAL_MS
        && assignment != null
        && isSameTopic(assignment)) {
      commitTimeMs = nowMs;
      commitOffsets(copiers);
    }
    long copiedCount =
        copiedRecords
            + copiers.stream()
                .mapToLong(copier -> copier.getFeed().takeAcknowledgedRecords())
                .sum();
    long skippedCount =
        skippedRecords + copiers.stream().mapToLong(PartitionCopier::takeSkippedRecords).sum();
    copiedRecords = 0;
    skippedRecords = 0;
    return new Progress(
        copiers.stream().mapToLong(PartitionCopier::getLagRecords).sum(),
        copiedCount,
        skippedCount,
        Stream.concat(
                findTopicProblem().stream(),
                copiers.stream().flatMap(copier -> Stream.ofNullable(copier.getProblem())))
            .toList());
  }

  @Override
  public CompletableFuture<Void> stopCopying() {
    List.copyOf(entriesByPartition.keySet()).forEach(this::stopCopier);
    brokers.close();
    return CompletableFuture.completedFuture(null);
  }

  private void startCopier(SourceAssignment current, int partition, int epoch) {
    var kafkaPartition = new TopicPartition(definition.target(), partition);
    long producerId =
        SourceWriter.computeProducerId(
            SourceStore.getSourceName(current.sourceId(), kafkaPartition));
    TopicDescriptor input = topic;
    var feed =
        new TaskFeed(
            (batch, callback) -> {
              hasOfferedInput = true;
              services
                  .tasks()
                  .offerBatch(input, partition % input.partitionCount(), batch, callback);
            },
            services.pendingBatches(),
            budget,
            producerId,
            catchUp::requestRun);
    var copier = new PartitionCopier(kafkaPartition, producerId, feed, budget);
    entriesByPartition.put(partition, new Entry(copier, epoch));
    copier.start(
        current, definition.options().allowsLoss(), services.pendingBatches().getDecoder());
  }

  private void stopCopier(int partition) {
    PartitionCopier copier = Objects.requireNonNull(entriesByPartition.remove(partition)).copier;
    copiedRecords += copier.getFeed().takeAcknowledgedRecords();
    skippedRecords += copier.takeSkippedRecords();
    copier.close();
  }

  private void awaitTick() {
    if (!isTickAwaited && !entriesByPartition.isEmpty()) {
      isTickAwaited = true;
      services.schedule().whenInputIsDue(this::runTick);
    }
  }

  private void runTick() {
    isTickAwaited = false;
    for (var entry : List.copyOf(entriesByPartition.values())) {
      if (entry.copier.needsRestart()) {
        int partition = entry.copier.getPartition().partition();
        stopCopier(partition);
        startCopier(Objects.requireNonNull(assignment), partition, entry.epoch);
      } else {
        entry.copier.getFeed().resendRefusedInputs();
      }
    }
    hasOfferedInput = false; // These inputs join the tick's wave.
    copyRecords(_ -> true);
    awaitTick();
  }

  private void copyRecords(Predicate<PartitionCopier> isDue) {
    entriesByPartition.values().forEach(entry -> entry.copier.sendRecords());
    reportInput(this);
    if (assignment != null && isSameTopic(assignment)) {
      fetcher.fetchRecords(
          listCopiers(isDue.and(PartitionCopier::canFetch)), assignment.getPartitionCount());
    }
  }

  private void finishResponse(Object broker) {
    reportInput(broker);
    catchUp.requestRun();
  }

  /** The worker commits once all senders that are due have delivered. */
  private void reportInput(Object sender) {
    if (hasOfferedInput) {
      hasOfferedInput = false;
      services.schedule().onUrgentRequest(sender);
    }
  }

  private void commitOffsets(List<PartitionCopier> copiers) {
    committer.commitOffsets(
        copiers.stream()
            .filter(copier -> copier.getFeed().getAcknowledgedOffset() != SourceWriter.NO_OFFSET)
            .collect(
                Collectors.toMap(
                    copier -> copier.getPartition().partition(),
                    copier -> copier.getFeed().getAcknowledgedOffset())));
  }

  private List<PartitionCopier> listCopiers(Predicate<PartitionCopier> filter) {
    return entriesByPartition.values().stream().map(Entry::copier).filter(filter).toList();
  }

  private boolean isSameTopic(SourceAssignment current) {
    Brokers.Topic described = brokers.getTopic();
    return described.error() == Errors.NONE && current.identity().mayBe(described.getIdentity());
  }

  /** Returns whether the topic has partitions or ids that {@code current} lacks. */
  private boolean isOutdated(SourceAssignment current) {
    Brokers.Topic described = brokers.getTopic();
    return described.partitionCount() > current.getPartitionCount()
        || !current.identity().addIdsOf(described.getIdentity()).equals(current.identity());
  }

  private Optional<Problem> findTopicProblem() {
    Exception failure = brokers.getMetadataFailure();
    Errors error = brokers.getTopic().error();
    if (assignment == null
        || entriesByPartition.isEmpty()
        || (failure == null && isSameTopic(assignment))) {
      return Optional.empty();
    }
    String subject = "the Kafka topic '" + definition.target() + "'";
    if (failure != null) {
      return Optional.of(
          ConnectorException.toProblem(
              new IOException("cannot describe " + subject, failure), Severity.RETRYING));
    }
    return Optional.of(
        error == Errors.NONE
            ? new Problem(
                Severity.FAILED,
                subject
                    + " has another id, as after a restore, or if it was deleted and created again;"
                    + " repeat the source's command")
            : new Problem(
                Severity.RETRYING, "cannot describe " + subject + ": " + error.message()));
  }
}
