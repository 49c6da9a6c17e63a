package dev.ebb.worker.serving;

import dev.ebb.api.Pipeline;
import dev.ebb.cluster.NodeId;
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
import dev.ebb.worker.topic.Detours;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.InputSchedule;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.ProducerIds;
import dev.ebb.worker.topic.TopicService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Maps partitions to tasks, and those to workers. A topic's partitions are the shards of the chain
 * that reads or writes it, and the dead-letter topic has one partition for every task. By itself it
 * serves no partition, which suffices for clients to bootstrap from.
 */
public sealed class RoutingTopicService implements TopicService permits WorkerTopicService {

  private final EventLoop loop;
  private final ControlPlane control;
  private final List<TopicDescriptor> topics = new ArrayList<>();
  private final Map<String, List<TaskId>> partitionsByTopic = new LinkedHashMap<>();
  private long producerIdTimeMs;

  RoutingTopicService(EventLoop loop, ControlPlane control) {
    this.loop = loop;
    this.control = control;
    updateTopics();
  }

  /** Returns the service of a node that is not a worker. Call it on {@code control}'s loop. */
  public static TopicService createForBootstrap(EventLoop loop, ControlPlane control) {
    var service = new RoutingTopicService(loop, control);
    control.addListener(
        new ControlPlane.Listener() {
          @Override
          public void onDeploymentChanged() {
            service.updateTopics();
          }
        });
    return service;
  }

  @Override
  public String getClusterId() {
    return control.getClusterId();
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
  public List<Broker> getBrokers() {
    return control.getMembers().stream()
        .filter(
            member ->
                member.status() == Member.Status.ACTIVE
                    || member.status() == Member.Status.DRAINING)
        .filter(member -> member.descriptor().isWorker())
        .map(RoutingTopicService::toBroker)
        .toList();
  }

  @Override
  public Detours getDetours() {
    return new Detours(control.getDetours());
  }

  @Override
  public boolean isSilent(NodeId worker) {
    return control.isSilent(worker);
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

  /**
   * No other incarnation has this generation, so ids are unique without asking a coordinator. They
   * rise with time, so that a task can tell a new producer from those that it has evicted.
   */
  @Override
  public long allocateProducerId() {
    producerIdTimeMs = Math.max(producerIdTimeMs + 1, loop.getWallTimeMs());
    return ProducerIds.createId(producerIdTimeMs, control.getSelf().generation());
  }

  @Override
  public boolean isIsolated() {
    return false;
  }

  @Override
  public @Nullable TopicSettings findSettings(String topic) {
    return null;
  }

  @Override
  public InputSchedule getInputSchedule() {
    return InputSchedule.UNTIMED;
  }

  @Override
  public boolean hasIngressChains() {
    return control.getDeployment().layout().getShardCounts().hasIngressChains();
  }

  @Override
  public boolean isRecovering(TopicDescriptor topic, int partition) {
    return false;
  }

  @Override
  public boolean mayHaveLostBatches(TopicDescriptor topic, int partition) {
    return true;
  }

  @Override
  public void produce(
      TopicDescriptor topic, int partition, ProducerBatch batch, Consumer<ProduceResult> callback) {
    callback.accept(new ProduceResult.NotLeader());
  }

  @Override
  public void countDiscardedRecords(int recordCount) {}

  @Override
  public void fetch(
      TopicDescriptor topic,
      int partition,
      long offset,
      int maxBytes,
      Consumer<FetchResult> callback) {
    callback.accept(new FetchResult.NotLeader());
  }

  @Override
  public void findOffset(
      TopicDescriptor topic, int partition, long timestampMs, Consumer<FetchResult> callback) {
    callback.accept(new FetchResult.NotLeader());
  }

  @Override
  public Cancellable watchPartition(TopicDescriptor topic, int partition, Runnable callback) {
    return loop.schedule(Duration.ZERO, callback);
  }

  /** Returns a view that follows {@link #updateTopics}. */
  final Map<String, List<TaskId>> getPartitionsByTopic() {
    return Collections.unmodifiableMap(partitionsByTopic);
  }

  /** Follows a deploy. A removed output topic stays readable. */
  public final void updateTopics() {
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

  final TaskId getTaskId(TopicDescriptor topic, int partition) {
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
