package dev.ebb.simulated.client;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.control.Referral;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Models a Kafka producer of one topic: a bounded buffer for all partitions, a request timeout, and
 * a backoff that doubles. A worker that fails stays silent until it has rejoined the cluster.
 */
public final class BufferingProducer {
  private static final Duration LINGER = Duration.ofMillis(10);
  private static final Duration FIRST_BACKOFF = Duration.ofMillis(100);
  private static final Duration CONNECT_TIMEOUT = Duration.ofMillis(100);
  private static final Duration RETRANSMISSION_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_BATCH_RECORDS = 50;

  /** The settings in which clients differ. */
  public record Config(Duration requestTimeout, Duration maxBackoff, int maxBufferedRecords) {}

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final TopicDescriptor topic;
  private final long id;
  private final Config config;
  private final List<PartitionQueue> queues;
  private int bufferedCount;

  public BufferingProducer(
      SimulatedCluster cluster, TopicDescriptor topic, long id, Config config) {
    this.cluster = cluster;
    this.topic = topic;
    this.id = id;
    this.config = config;
    loop = cluster.getLoop();
    queues = IntStream.range(0, topic.partitionCount()).mapToObj(PartitionQueue::new).toList();
  }

  public int getPartitionCount() {
    return queues.size();
  }

  /** Returns whether a real client would block in its next send. */
  public boolean isFull() {
    return bufferedCount >= config.maxBufferedRecords;
  }

  public boolean isFullyAcknowledged() {
    return bufferedCount == 0;
  }

  public void sendMessage(int partition, Message message) {
    bufferedCount++;
    PartitionQueue queue = queues.get(partition);
    queue.messages.add(message);
    if (queue.messages.size() == 1) {
      loop.schedule(LINGER, queue::sendNextBatch);
    }
  }

  /** The records for one partition, of which one batch is in flight. */
  private final class PartitionQueue {
    final List<Message> messages = new ArrayList<>();
    private final int partition;
    private int nextSequence;
    private @Nullable Attempt attempt;

    PartitionQueue(int partition) {
      this.partition = partition;
    }

    void sendNextBatch() {
      if (attempt != null || messages.isEmpty()) {
        return;
      }
      List<Message> taken = messages.subList(0, Math.min(messages.size(), MAX_BATCH_RECORDS));
      var payload = Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(taken));
      var batch = new ProducerBatch(id, 0, nextSequence, taken.size(), nextSequence, payload);
      nextSequence += taken.size();
      taken.clear();
      attempt = new Attempt(batch, FIRST_BACKOFF);
    }

    /** Sends a batch to the leader that the first worker names, and retries after a failure. */
    private final class Attempt {
      private final ProducerBatch batch;
      private final Duration backoff;
      private Cancellable timeout;
      private @Nullable TopicService receiver;
      private boolean isSent;
      private boolean isFinished;

      Attempt(ProducerBatch batch, Duration backoff) {
        this.batch = batch;
        this.backoff = backoff;
        timeout = loop.schedule(CONNECT_TIMEOUT, () -> finishAttempt(false));
        for (SimulatedNode worker : cluster.listNodes(SimulatedNode::isWorker)) {
          worker.callPartition(topic, partition, service -> findLeader(worker, service));
        }
      }

      /** A retry needs a new connection, which only a running leader accepts. */
      private void findLeader(SimulatedNode worker, TopicService service) {
        TopicService.Leader leader = SimulatedNode.findAdvertisedLeader(service, topic, partition);
        if (leader != null && !backoff.equals(FIRST_BACKOFF)) {
          service
              .getClientObserver()
              .onReferral(new Referral(leader.broker().node(), Referral.Kind.TOPIC, topic.name()));
        }
        if (leader != null
            && (backoff.equals(FIRST_BACKOFF) || leader.broker().node().equals(worker.getId()))) {
          loop.execute(() -> sendBatch(cluster.getNode(leader.broker().node())));
        }
      }

      private void sendBatch(SimulatedNode leader) {
        if (isSent || isFinished) {
          return;
        }
        isSent = true;
        timeout.cancel();
        timeout = loop.schedule(config.requestTimeout, () -> finishAttempt(false));
        leader.callPartition(
            topic,
            partition,
            service -> {
              receiver = service;
              leader.serveRequest(
                  service,
                  topic,
                  partition,
                  owner -> owner.produce(topic, partition, batch, this::onResult));
            });
        checkConnectionLater(leader);
      }

      /** A worker that has rejoined resets the connections of its earlier incarnation. */
      private void checkConnectionLater(SimulatedNode leader) {
        loop.schedule(RETRANSMISSION_INTERVAL, () -> checkConnection(leader));
      }

      private void checkConnection(SimulatedNode leader) {
        if (!isFinished) {
          leader.call(
              service -> {
                if (!service.equals(receiver)) {
                  onResult(new ProduceResult.NotLeader());
                }
              });
          checkConnectionLater(leader);
        }
      }

      private void onResult(ProduceResult result) {
        loop.execute(() -> finishAttempt(result instanceof ProduceResult.Acknowledged));
      }

      private void finishAttempt(boolean isAcknowledged) {
        if (isFinished) {
          return;
        }
        isFinished = true;
        timeout.cancel();
        if (isAcknowledged) {
          bufferedCount -= batch.recordCount();
          attempt = null;
          sendNextBatch();
        } else {
          long nextMs = Math.min(2 * backoff.toMillis(), config.maxBackoff.toMillis());
          loop.schedule(backoff, () -> attempt = new Attempt(batch, Duration.ofMillis(nextMs)));
        }
      }
    }
  }
}
