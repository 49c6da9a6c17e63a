package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent producer of one topic and a consumer of all outputs. Like a Kafka client, it asks
 * any node for leaders, pipelines its batches, and retries them after errors and timeouts.
 */
final class SimulatedClient {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_BATCHES_IN_FLIGHT = 5;
  private static final long PRODUCER_ID = 7;

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final List<InputPartition> inputs = new ArrayList<>();
  private final List<OutputPartition> outputs = new ArrayList<>();

  SimulatedClient(SimulatedCluster cluster) {
    this.cluster = cluster;
    loop = cluster.getSimulation().addMachine("client").getLoop();
    var topics = new CompletableFuture<List<TopicService.TopicDescriptor>>();
    cluster.chooseBusyNode().call(service -> topics.complete(service.getTopics()));
    for (TopicService.TopicDescriptor topic : cluster.getSimulation().await(topics)) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        if (topic.isInput()) {
          inputs.add(new InputPartition(topic, index));
        } else {
          outputs.add(new OutputPartition(topic, index));
        }
      }
    }
    loop.schedulePeriodically(
        POLL_INTERVAL,
        () -> {
          inputs.forEach(Partition::poll);
          outputs.forEach(Partition::poll);
        });
  }

  EventLoop getLoop() {
    return loop;
  }

  void send(int partition, Message message) {
    inputs.get(partition).unsent.add(message);
  }

  boolean isFullyAcknowledged() {
    return inputs.stream()
        .allMatch(input -> input.unsent.isEmpty() && input.unacknowledged.isEmpty());
  }

  /** Returns what was received from {@code topic}, partition by partition. */
  List<Message> listReceived(String topic) {
    return outputs.stream()
        .filter(output -> output.topic.name().equals(topic))
        .flatMap(output -> output.received.stream())
        .toList();
  }

  private abstract class Partition {
    final TopicService.TopicDescriptor topic;
    final int index;

    /** Changes at each failure, which voids the requests in flight. */
    private int attempt;

    private @Nullable SimulatedNode leader;
    int requestsInFlight;

    Partition(TopicService.TopicDescriptor topic, int index) {
      this.topic = topic;
      this.index = index;
    }

    abstract void sendRequests();

    final void poll() {
      if (leader != null) {
        sendRequests();
        return;
      }
      List<SimulatedNode> nodes = cluster.getNodes();
      nodes
          .get(loop.getRandom().nextInt(nodes.size()))
          .call(
              service -> {
                TopicService.Leader found = service.getLeader(topic, index);
                if (found != null && leader == null) {
                  leader = cluster.getNode(found.broker().node());
                }
              });
    }

    /** Sends a request to the leader. {@code onResult} returns whether it succeeded. */
    final <R> void request(BiConsumer<TopicService, Consumer<R>> request, Predicate<R> onResult) {
      int requestAttempt = attempt;
      requestsInFlight++;
      Cancellable timeout = loop.schedule(REQUEST_TIMEOUT, () -> fail(requestAttempt));
      leader.call(
          service ->
              request.accept(
                  service,
                  result ->
                      loop.execute(
                          () -> {
                            timeout.cancel();
                            if (requestAttempt == attempt && onResult.test(result)) {
                              requestsInFlight--;
                            } else {
                              fail(requestAttempt);
                            }
                          })));
    }

    private void fail(int failedAttempt) {
      if (failedAttempt == attempt) {
        attempt++;
        leader = null;
        requestsInFlight = 0;
      }
    }
  }

  private final class InputPartition extends Partition {
    final List<Message> unsent = new ArrayList<>();
    final List<ProducerBatch> unacknowledged = new ArrayList<>();
    private int nextSequence;

    InputPartition(TopicService.TopicDescriptor topic, int index) {
      super(topic, index);
    }

    @Override
    void sendRequests() {
      if (!unsent.isEmpty() && unacknowledged.size() < MAX_BATCHES_IN_FLIGHT) {
        unacknowledged.add(
            new ProducerBatch(
                PRODUCER_ID,
                (short) 0,
                nextSequence,
                unsent.size(),
                Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(unsent))));
        nextSequence += unsent.size();
        unsent.clear();
      }
      while (requestsInFlight < unacknowledged.size()) {
        ProducerBatch batch = unacknowledged.get(requestsInFlight);
        this.<ProduceResult>request(
            (service, callback) -> service.produce(topic, index, batch, callback),
            result -> acceptResult(batch, result));
      }
    }

    private boolean acceptResult(ProducerBatch batch, ProduceResult result) {
      if (!(result instanceof ProduceResult.Acknowledged acknowledged)) {
        return false;
      }
      assertThat(acknowledged.baseOffset()).isEqualTo(batch.baseSequence());
      return unacknowledged.remove(batch);
    }
  }

  private final class OutputPartition extends Partition {
    final List<Message> received = new ArrayList<>();

    OutputPartition(TopicService.TopicDescriptor topic, int index) {
      super(topic, index);
    }

    @Override
    void sendRequests() {
      if (requestsInFlight == 0) {
        long offset = received.size();
        this.<FetchResult>request(
            (service, callback) -> service.fetch(topic, index, offset, 1 << 20, callback),
            this::acceptResult);
      }
    }

    private boolean acceptResult(FetchResult result) {
      if (result instanceof FetchResult.Records records) {
        received.addAll(records.messages());
      }
      return result instanceof FetchResult.Records;
    }
  }
}
