package dev.ebb.simulated.client;

import dev.ebb.cluster.control.Referral;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.worker.topic.TopicService;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A client's session with one partition. Like a Kafka client, it asks any worker for the leader,
 * and keeps to that one until an error or a timeout.
 */
abstract class PartitionClient {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  final SimulatedCluster cluster;
  final EventLoop loop;
  final TopicService.TopicDescriptor topic;
  final int partition;
  private final List<SimulatedNode> workers;
  private @Nullable SimulatedNode leader;

  /** Changes at each failure, which abandons the requests in flight. */
  private int attempt;

  PartitionClient(SimulatedCluster cluster, TopicService.TopicDescriptor topic, int partition) {
    this.cluster = cluster;
    this.topic = topic;
    this.partition = partition;
    loop = cluster.getLoop();
    workers = cluster.listNodes(SimulatedNode::isWorker);
    loop.execute(this::findLeader);
  }

  /** Sends the first requests of an attempt. */
  abstract void onConnected();

  final boolean isConnected() {
    return leader != null;
  }

  /**
   * Sends a request to the leader.
   *
   * @param onResult receives the result even after a timeout, since a late answer must be true too,
   *     and returns whether it is a success
   * @param onSuccess runs after a success, unless the attempt has been abandoned
   */
  final <R> void sendRequest(
      BiConsumer<TopicService, Consumer<R>> request, Predicate<R> onResult, Runnable onSuccess) {
    int requestAttempt = attempt;
    Cancellable timeout =
        loop.schedule(
            Duration.ofMillis(loop.getRandom().nextInt(500, 4000)),
            () -> abandonAttempt(requestAttempt));
    Consumer<R> complete =
        result -> {
          timeout.cancel();
          if (!onResult.test(result)) {
            abandonAttempt(requestAttempt);
          } else if (requestAttempt == attempt) {
            onSuccess.run();
          }
        };
    SimulatedNode node = Objects.requireNonNull(leader);
    node.callPartition(
        topic,
        partition,
        service ->
            node.serveRequest(
                service,
                topic,
                partition,
                owner ->
                    request.accept(owner, result -> loop.execute(() -> complete.accept(result)))));
  }

  private void abandonAttempt(int failedAttempt) {
    if (failedAttempt == attempt) {
      attempt++;
      leader = null;
      loop.schedule(RETRY_DELAY, this::findLeader);
    }
  }

  private void findLeader() {
    int lookupAttempt = attempt;
    Cancellable timeout = loop.schedule(RETRY_DELAY, () -> abandonAttempt(lookupAttempt));
    workers
        .get(loop.getRandom().nextInt(workers.size()))
        .callPartition(
            topic,
            partition,
            service -> {
              TopicService.Leader found =
                  SimulatedNode.findAdvertisedLeader(service, topic, partition);
              if (found != null && lookupAttempt == attempt) {
                service
                    .getClientObserver()
                    .onReferral(
                        new Referral(found.broker().node(), Referral.Kind.TOPIC, topic.name()));
                timeout.cancel();
                leader = cluster.getNode(found.broker().node());
                onConnected();
              }
            });
  }
}
