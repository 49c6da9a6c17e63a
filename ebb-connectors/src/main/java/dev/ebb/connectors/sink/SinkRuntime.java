package dev.ebb.connectors.sink;

import dev.ebb.api.sink.Sink;
import dev.ebb.api.sink.SinkContext;
import dev.ebb.api.sink.SinkFactory;
import dev.ebb.api.sink.TransactionalSink;
import dev.ebb.api.sink.WritePolicy;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.connectors.common.ConnectorEnvironment;
import dev.ebb.connectors.common.ConnectorException;
import dev.ebb.connectors.common.ConnectorRuntime;
import dev.ebb.connectors.common.LoadedSettings;
import dev.ebb.gateway.rpc.TopicClient;
import dev.ebb.gateway.rpc.TopicReader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a sink on one worker: in one lane if it is transactional, and else in one per partition. */
public final class SinkRuntime implements ConnectorRuntime {
  private static final int SHARED_LANE = -1;

  /** A preparation runs off the loop, and so cannot use the loop's generator. */
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ConnectorEnvironment environment;
  private final LoadedSettings settings;
  private final Sink sink;
  private final @Nullable WritePolicy policy;
  private final Map<Integer, SinkLane> lanes = new HashMap<>();
  private final List<CompletableFuture<Void>> stoppingLanes = new ArrayList<>();
  private Set<Incarnation> liveWorkers = Set.of();

  /** Non-null during the preparation, which has no lanes. */
  private @Nullable LagMeter lagMeter;

  private SinkRuntime(ConnectorEnvironment environment, LoadedSettings settings, Sink sink) {
    this.environment = environment;
    this.settings = settings;
    this.sink = sink;
    policy =
        sink instanceof TransactionalSink transactional
            ? transactional.getWritePolicy().orElse(null)
            : null;
  }

  /** Call it with the plugins as the context class loader. */
  public static SinkRuntime create(
      ConnectorEnvironment environment, ConnectorDefinition definition, LoadedSettings settings) {
    List<SinkFactory> factories =
        ServiceLoader.load(SinkFactory.class).stream().map(ServiceLoader.Provider::get).toList();
    SinkFactory factory =
        factories.stream()
            .filter(each -> each.getType().equals(definition.type()))
            .findFirst()
            .orElseThrow(
                () ->
                    ConnectorException.createRefusal(
                        "no sink has the type '%s'; the types are %s"
                            .formatted(
                                definition.type(),
                                factories.stream().map(SinkFactory::getType).toList())));
    var context =
        new SinkContext(
            environment.control().getClusterId(),
            definition.topic(),
            definition.target(),
            settings.getProperties());
    try {
      return new SinkRuntime(environment, settings, factory.createSink(context));
    } catch (IllegalArgumentException refusal) {
      throw ConnectorException.createRefusal(String.valueOf(refusal.getMessage()));
    }
  }

  @Override
  public boolean needsPreparation(Connector connector) {
    return connector.state() == Connector.State.PREPARING;
  }

  @Override
  public ConnectorChange prepareConnector(Connector connector)
      throws IOException, InterruptedException {
    TopicClient client = environment.topicClient();
    return new SinkPreparation(
            createServices(connector),
            () ->
                TopicReader.listStartOffsets(
                    client, client.getTopic(connector.definition().topic())))
        .prepareSink();
  }

  @Override
  public void assignPartitions(
      Connector connector, TopicDescriptor topic, Map<Integer, Integer> epochsByPartition) {
    if (needsPreparation(connector)) {
      lagMeter = lagMeter != null ? lagMeter : new LagMeter(createServices(connector));
      lagMeter.assignPartitions(topic, epochsByPartition.keySet());
      return;
    }
    lagMeter = null;
    boolean isShared = sink instanceof TransactionalSink;
    Set<Integer> partitions = epochsByPartition.keySet();
    Set<Integer> laneIds = isShared ? Set.of(SHARED_LANE) : partitions;
    lanes.keySet().stream().filter(id -> !laneIds.contains(id)).toList().forEach(this::stopLane);
    for (int laneId : laneIds) {
      lanes
          .computeIfAbsent(laneId, _ -> new SinkLane(createServices(connector)))
          .assignPartitions(topic, isShared ? partitions : Set.of(laneId));
    }
    Set<Incarnation> previousWorkers = liveWorkers;
    liveWorkers = streamLiveWorkers().map(Member::getIncarnation).collect(Collectors.toSet());
    if (!liveWorkers.containsAll(previousWorkers)) {
      lanes.values().forEach(SinkLane::fenceFailedWriters);
    }
  }

  @Override
  public Progress takeProgress() {
    if (lagMeter != null) {
      return new Progress(lagMeter.measureLag(), 0, 0, List.of());
    }
    List<Progress> parts = lanes.values().stream().map(SinkLane::takeProgress).toList();
    return new Progress(
        parts.stream().mapToLong(Progress::lagRecords).sum(),
        parts.stream().mapToLong(Progress::copiedRecords).sum(),
        parts.stream().mapToLong(Progress::skippedRecords).sum(),
        parts.stream().flatMap(part -> part.problems().stream()).toList());
  }

  @Override
  public CompletableFuture<Void> stopCopying() {
    List.copyOf(lanes.keySet()).forEach(this::stopLane);
    return CompletableFuture.allOf(stoppingLanes.toArray(CompletableFuture[]::new))
        .thenCompose(
            _ ->
                startCall(
                    () -> {
                      sink.close();
                      return sink;
                    }))
        .handle((_, _) -> null);
  }

  private void stopLane(int laneId) {
    stoppingLanes.removeIf(CompletableFuture::isDone);
    stoppingLanes.add(Objects.requireNonNull(lanes.remove(laneId)).stopCopying());
  }

  private SinkServices createServices(Connector connector) {
    EventLoop loop = environment.loop();
    ControlPlane control = environment.control();
    String lanePrefix =
        getWriterPrefix(control.getSelf()) + Long.toHexString(RANDOM.nextLong()) + ".";
    var writerCount = new AtomicLong();
    return new SinkServices(
        loop,
        environment.topics(),
        control,
        control.getClusterId(),
        connector,
        sink,
        policy,
        this::startCall,
        () -> lanePrefix + writerCount.incrementAndGet(),
        writerId -> !writerId.startsWith(lanePrefix) && isOnLiveWorker(writerId),
        lanes::size);
  }

  private <T> CompletableFuture<T> startCall(Callable<T> call) {
    return environment.loop().offload(() -> settings.callWithPlugins(call));
  }

  private boolean isOnLiveWorker(String writerId) {
    return streamLiveWorkers().anyMatch(member -> writerId.startsWith(getWriterPrefix(member)));
  }

  private Stream<Member> streamLiveWorkers() {
    return environment.control().getMembers().stream()
        .filter(member -> member.status() != Member.Status.FENCED);
  }

  private static String getWriterPrefix(Member worker) {
    return worker.getNodeId().value() + "." + worker.generation() + ".";
  }
}
