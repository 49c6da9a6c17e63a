package dev.ebb.worker;

import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.CatalogClient;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.output.OutputPartition;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.task.Task;
import dev.ebb.worker.task.WorkerMetrics;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.InputSchedule;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.trace.Tracer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Maps partitions to tasks. A topic's partitions are the shards of the chain that reads or writes
 * it, and the dead-letter topic has one partition for every task.
 */
final class WorkerTopicService implements TopicService, AutoCloseable {
  private static final Duration REMOTE_READ_RETRY_DELAY = Duration.ofMillis(5);
  private static final int GENERATION_BITS = 20;

  private final EventLoop loop;
  private final ControlPlane control;
  private final TaskTable table;
  private final IsolationDetector isolation;
  private final WorkerMetrics metrics;
  private final Tracer tracer;
  private final List<TopicDescriptor> topics = new ArrayList<>();
  private final Map<String, List<TaskId>> partitionsByTopic = new LinkedHashMap<>();
  private final RetentionEnforcer retention;
  private final InputSchedule inputSchedule;
  private long producerIdTimeMs;

  WorkerTopicService(
      EventLoop loop,
      ControlPlane control,
      TaskTable table,
      IsolationDetector isolation,
      WorkerMetrics metrics,
      InputSchedule inputSchedule,
      Tracer tracer) {
    this.loop = loop;
    this.control = control;
    this.table = table;
    this.isolation = isolation;
    this.metrics = metrics;
    this.tracer = tracer;
    this.inputSchedule = inputSchedule;
    updateTopics();
    retention = new RetentionEnforcer(loop, control, partitionsByTopic, table::getTask);
  }

  /** Follows a deploy. A removed output topic stays readable. */
  void updateTopics() {
    Deployment deployment = control.getDeployment();
    List<TaskId> tasks = deployment.listTasks();
    topics.clear();
    for (Layout.StageDescriptor stage : deployment.layout().stages()) {
      boolean isInput = stage.kind() == Layout.Kind.INPUT_TOPIC;
      if (stage.kind().isTopic() && !(isInput && stage.isRemoved())) {
        addTopic(
            stage.name(),
            isInput,
            tasks.stream().filter(task -> task.chain() == stage.chain()).toList());
      }
    }
    addTopic(Pipeline.DEAD_LETTER_TOPIC, false, tasks);
  }

  @Override
  public String getClusterId() {
    return control.getClusterId();
  }

  @Override
  public boolean isIsolated() {
    return isolation.isIsolated();
  }

  @Override
  public boolean isDraining() {
    return control.getSelf().status() == Member.Status.DRAINING;
  }

  @Override
  public List<TopicDescriptor> getTopics() {
    return Collections.unmodifiableList(topics);
  }

  @Override
  public CatalogClient getCatalog() {
    return control;
  }

  @Override
  public @Nullable TopicSettings findSettings(String topic) {
    return retention.findSettings(topic);
  }

  @Override
  public void close() {
    retention.close();
  }

  @Override
  public List<Broker> getBrokers() {
    return control.getMembers().stream()
        .filter(
            member ->
                member.status() == Member.Status.ACTIVE
                    || member.status() == Member.Status.DRAINING)
        .filter(member -> member.descriptor().isWorker())
        .map(WorkerTopicService::toBroker)
        .toList();
  }

  @Override
  public @Nullable Leader getLeader(TopicDescriptor topic, int partition) {
    Route route = control.getRoute(getTaskId(topic, partition));
    Member owner = route == null ? null : control.findLiveMember(route.owner());
    return route == null || owner == null ? null : new Leader(toBroker(owner), route.epoch());
  }

  @Override
  public void addLeadershipListener(Runnable listener) {
    control.addListener(new LocalRoutes(control, listener));
  }

  @Override
  public InputSchedule getInputSchedule() {
    return inputSchedule;
  }

  @Override
  public boolean isRecovering(TopicDescriptor topic, int partition) {
    return table.isRecovering(getTaskId(topic, partition));
  }

  /**
   * No other incarnation has this generation, so ids are unique without asking a coordinator. They
   * rise with time, so that a task can tell a new producer from those that it has evicted.
   */
  @Override
  public long allocateProducerId() {
    producerIdTimeMs = Math.max(producerIdTimeMs + 1, loop.getWallTimeMs());
    return (producerIdTimeMs << GENERATION_BITS)
        + control.getSelf().generation() % (1 << GENERATION_BITS);
  }

  @Override
  public void produce(
      TopicDescriptor topic, int partition, ProducerBatch batch, Consumer<ProduceResult> callback) {
    Task task = findServingTask(topic, partition);
    if (task == null) {
      callback.accept(new ProduceResult.NotLeader());
    } else {
      task.offerBatch(batch, callback);
    }
  }

  @Override
  public void countDiscardedRecords(int recordCount) {
    metrics.addDiscardedRecords(recordCount);
  }

  @Override
  public void fetch(
      TopicDescriptor topic,
      int partition,
      long offset,
      int maxBytes,
      Consumer<FetchResult> callback) {
    readPartition(
        topic,
        partition,
        callback,
        output -> {
          FetchResult result = readRecords(output, offset, maxBytes);
          if (result instanceof FetchResult.Records records) {
            tracer.onFetch(
                topic.name(),
                getTaskId(topic, partition),
                records.baseOffset() + records.messages().size());
          }
          return result;
        });
  }

  @Override
  public void findOffset(
      TopicDescriptor topic, int partition, long timestampMs, Consumer<FetchResult> callback) {
    readPartition(
        topic,
        partition,
        callback,
        output ->
            new FetchResult.Records(
                output.findOffset(timestampMs),
                List.of(),
                output.getStartOffset(),
                output.getEndOffset()));
  }

  @Override
  public Cancellable watchPartition(TopicDescriptor topic, int partition, Runnable callback) {
    Task task = findServingTask(topic, partition);
    if (task != null) {
      return task.getOutputPartition(topic.name()).watch(callback);
    }
    return loop.schedule(Duration.ZERO, callback);
  }

  private static FetchResult readRecords(OutputPartition output, long offset, int maxBytes) {
    if (offset > output.getEndOffset()) {
      // The offset may come from a later owner, of which this worker has not heard yet.
      return new FetchResult.NotLeader();
    }
    long firstOffset = Math.max(offset, output.getStartOffset());
    long baseOffset = output.skipGap(firstOffset);
    List<Message> messages = output.read(baseOffset, maxBytes);
    // A reader has caught up if only a gap lies ahead of it.
    long endOffset = messages.isEmpty() ? firstOffset : output.getEndOffset();
    return new FetchResult.Records(baseOffset, messages, output.getStartOffset(), endOffset);
  }

  private void readPartition(
      TopicDescriptor topic,
      int partition,
      Consumer<FetchResult> callback,
      Function<OutputPartition, FetchResult> read) {
    Task task = findServingTask(topic, partition);
    if (task == null) {
      callback.accept(new FetchResult.NotLeader());
      return;
    }
    FetchResult result;
    try {
      result = read.apply(task.getOutputPartition(topic.name()));
    } catch (StateUnavailableException e) {
      // Polling, unlike waiting for the store, also ends if the task leaves meanwhile.
      loop.schedule(REMOTE_READ_RETRY_DELAY, () -> readPartition(topic, partition, callback, read));
      return;
    }
    callback.accept(result);
  }

  private @Nullable Task findServingTask(TopicDescriptor topic, int partition) {
    Task task = table.getTask(getTaskId(topic, partition));
    return task != null && task.isServing() ? task : null;
  }

  private TaskId getTaskId(TopicDescriptor topic, int partition) {
    return Objects.requireNonNull(partitionsByTopic.get(topic.name())).get(partition);
  }

  private void addTopic(String name, boolean isInput, List<TaskId> partitions) {
    topics.add(new TopicDescriptor(name, isInput, partitions.size()));
    partitionsByTopic.put(name, partitions);
  }

  private static Broker toBroker(Member worker) {
    return new Broker(
        worker.getNodeId(),
        Objects.requireNonNull(worker.descriptor().kafkaAddress()),
        worker.status() == Member.Status.DRAINING);
  }
}
