package dev.ebb.gateway.rpc;

import dev.ebb.api.Pipeline;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.gateway.rpc.RpcMessage.Body;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.worker.Worker;
import dev.ebb.worker.ownership.CutService;
import dev.ebb.worker.serving.StateReader;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.StateResult;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves one worker's topics and state on its internal port. */
public final class TopicServer implements Receiver<RpcMessage> {
  private static final long MAX_BYTES_IN_FLIGHT = 32 << 20;
  private static final Body UNAVAILABLE = new RpcMessage.Unavailable();

  private final EventLoop loop;
  private final ControlPlane control;
  private final TopicService service;
  private final StateReader stateReader;
  private final CutService cutService;
  private long unansweredBatchBytes;

  private TopicServer(EventLoop loop, ControlPlane control, Worker worker) {
    this.loop = loop;
    this.control = control;
    service = worker.getTopicService();
    stateReader = worker.getStateReader();
    cutService = worker.getCutService();
  }

  /** Serves {@code worker} until it is fenced. Call it on the worker's loop. */
  public static void serve(EventLoop loop, Network network, ControlPlane control, Worker worker) {
    Cancellable listener =
        network.listen(RpcMessage.PROTOCOL, loop, new TopicServer(loop, control, worker));
    control.addListener(
        new ControlPlane.Listener() {
          @Override
          public void onFenced() {
            listener.cancel();
          }
        });
  }

  @Override
  public void onMessage(Connection<RpcMessage> connection, RpcMessage message) {
    Consumer<Body> respond = answer -> connection.send(new RpcMessage(message.requestId(), answer));
    if (service.isIsolated() || isCongested(connection)) {
      connection.close();
      return;
    }
    switch (message.body()) {
      case RpcMessage.DescribeTopics() -> respond.accept(describeTopics(service::findSettings));
      case RpcMessage.AllocateProducerId() ->
          respond.accept(new RpcMessage.ProducerId(service.allocateProducerId()));
      case RpcMessage.Produce request -> produce(connection, request, respond);
      case RpcMessage.Fetch(String name, int partition, long offset, int maxBytes) ->
          readOutput(
              name,
              partition,
              respond,
              (topic, callback) -> service.fetch(topic, partition, offset, maxBytes, callback));
      case RpcMessage.Poll(RpcMessage.Fetch fetch) ->
          readOutput(
              fetch.topic(),
              fetch.partition(),
              respond,
              (topic, callback) -> new PendingPoll(loop, service, topic, fetch).start(callback));
      case RpcMessage.FindOffset(String name, int partition, long timestampMs) ->
          readOutput(
              name,
              partition,
              respond,
              (topic, callback) -> service.findOffset(topic, partition, timestampMs, callback));
      case RpcMessage.Configure request -> configureTopic(request.change(), respond);
      case RpcMessage.ReadState(String stage, String key) ->
          stateReader.readState(
              stage,
              key,
              result -> respond.accept(isCongested(connection) ? UNAVAILABLE : toBody(result)));
      case RpcMessage.ReadDeadLetterStates request -> readDeadLetterStates(request, respond);
      case RpcMessage.DescribeCluster() -> describeCluster(respond);
      case RpcMessage.RunCutStep(long cutId, CutService.Step step) ->
          respond.accept(new RpcMessage.CutProgress(cutService.runStep(cutId, step)));
      default -> connection.close();
    }
  }

  private static boolean isCongested(Connection<RpcMessage> connection) {
    return connection.getQueuedBytes() > MAX_BYTES_IN_FLIGHT;
  }

  private Body describeTopics(Function<String, @Nullable TopicSettings> settingsByTopic) {
    var topics = new ArrayList<RpcMessage.Topic>();
    for (TopicDescriptor topic : service.getTopics()) {
      TopicSettings settings = settingsByTopic.apply(topic.name());
      if (settings == null) {
        return UNAVAILABLE;
      }
      List<RpcMessage.Partition> partitions =
          IntStream.range(0, topic.partitionCount())
              .mapToObj(partition -> service.getLeader(topic, partition))
              .map(
                  leader ->
                      new RpcMessage.Partition(leader == null ? null : getAddress(leader.broker())))
              .toList();
      topics.add(new RpcMessage.Topic(topic.isInput(), settings, partitions));
    }
    return new RpcMessage.Layout(
        service.getClusterId(),
        service.getBrokers().stream().map(this::getAddress).toList(),
        topics);
  }

  private void produce(
      Connection<RpcMessage> connection, RpcMessage.Produce request, Consumer<Body> respond) {
    boolean isReplay = request.topic().equals(Pipeline.DEAD_LETTER_TOPIC);
    TopicDescriptor topic = findTopic(request.topic(), request.partition(), !isReplay);
    int sizeBytes = request.batch().payload().length();
    if (topic == null) {
      respond.accept(new RpcMessage.Invalid("the pipeline has no such input partition"));
    } else if (unansweredBatchBytes > MAX_BYTES_IN_FLIGHT) {
      respond.accept(new RpcMessage.Produced(new ProduceResult.Refused()));
    } else {
      unansweredBatchBytes += sizeBytes;
      service.produceForwarded(
          topic,
          request.partition(),
          request.batch(),
          request.forwarder(),
          result -> {
            unansweredBatchBytes -= sizeBytes;
            respond.accept(new RpcMessage.Produced(result));
          });
      // The forwarding worker has paced a Kafka client already. An HTTP sender's session is
      // negative.
      if (request.batch().sessionId() > 0) {
        service.getInputSchedule().onUrgentRequest(connection);
      }
    }
  }

  private void readOutput(
      String topicName,
      int partition,
      Consumer<Body> respond,
      BiConsumer<TopicDescriptor, Consumer<FetchResult>> read) {
    TopicDescriptor topic = findTopic(topicName, partition, false);
    if (topic == null) {
      respond.accept(new RpcMessage.Invalid("the pipeline has no such output partition"));
      return;
    }
    read.accept(
        topic,
        result ->
            respond.accept(
                switch (result) {
                  case FetchResult.Records records -> new RpcMessage.Fetched(records);
                  case FetchResult.ForeignOffset() -> new RpcMessage.ForeignOffset();
                  case FetchResult.BeyondEnd() -> new RpcMessage.BeyondEnd();
                  case FetchResult.NotLeader() -> UNAVAILABLE;
                }));
  }

  private void readDeadLetterStates(
      RpcMessage.ReadDeadLetterStates request, Consumer<Body> respond) {
    if (findTopic(Pipeline.DEAD_LETTER_TOPIC, request.partition(), false) == null) {
      respond.accept(UNAVAILABLE);
      return;
    }
    stateReader.readDeadLetterStates(
        control.getDeployment().listTasks().get(request.partition()),
        request.ids(),
        states ->
            respond.accept(
                states.<Body>map(RpcMessage.DeadLetterStateList::new).orElse(UNAVAILABLE)));
  }

  private void configureTopic(CatalogChange.ConfigureTopic change, Consumer<Body> respond) {
    if (!control.isLeaderResponsive()) {
      respond.accept(UNAVAILABLE);
      return;
    }
    loop.whenSucceeded(
        control.changeCatalog(change).thenCompose(_ -> control.listTopicSettings()),
        settings -> respond.accept(describeTopics(topic -> TopicSettings.find(topic, settings))));
  }

  private void describeCluster(Consumer<Body> respond) {
    if (!control.isLeaderResponsive()) {
      respond.accept(UNAVAILABLE);
      return;
    }
    loop.whenSucceeded(
        control.describeCluster(loop.getWallTimeMs()).thenApply(RpcMessage.Description::new),
        respond);
  }

  private Body toBody(StateResult result) {
    return switch (result) {
      case StateResult.Found found -> formatState(found);
      case StateResult.Invalid(String reason) -> new RpcMessage.Invalid(reason);
      case StateResult.LoadingPipeline() -> UNAVAILABLE;
      case StateResult.Unavailable(TaskId task) -> {
        Route route = control.getRoute(task);
        Member owner = route == null ? null : control.findLiveMember(route.owner());
        yield owner == null ? UNAVAILABLE : new RpcMessage.Redirect(owner.descriptor().address());
      }
    };
  }

  private static Body formatState(StateResult.Found found) {
    try {
      String json = StateJson.formatStates(found.states());
      return json.length() > MAX_BYTES_IN_FLIGHT / 4
          ? new RpcMessage.Invalid(
              "the state is too large to show: its JSON has " + json.length() + " characters")
          : new RpcMessage.State(UserCode.truncateText(json, json.length()));
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable e) {
      // The values' accessors are user code.
      return new RpcMessage.Invalid(
          "the state cannot be written as JSON: " + UserCode.copyFailure(e));
    }
  }

  private @Nullable TopicDescriptor findTopic(String name, int partition, boolean isInput) {
    return service.getTopics().stream()
        .filter(topic -> topic.name().equals(name) && topic.isInput() == isInput)
        .filter(topic -> partition >= 0 && partition < topic.partitionCount())
        .findAny()
        .orElse(null);
  }

  private Address getAddress(TopicService.Broker broker) {
    return Objects.requireNonNull(control.getMember(broker.node())).descriptor().address();
  }
}
