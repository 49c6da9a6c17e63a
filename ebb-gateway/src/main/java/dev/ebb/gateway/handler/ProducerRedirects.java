package dev.ebb.gateway.handler;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService.Leader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Moves producers to a partition's new leader while their records keep flowing. Every batch that
 * still arrives here is forwarded. A connection gets the leader's acknowledgements until its turn
 * to be redirected, and its retry at the leader is then a duplicate.
 */
final class ProducerRedirects {
  /** Just below a flush interval, in which a paced producer sends one request. */
  private static final long STEP_NANOS = Duration.ofMillis(80).toNanos();

  /**
   * The first handshakes may run cold code, and many at once would all take as long as their sum.
   * But each step costs both workers further commits, so there are few.
   */
  private static final int GROWTH_PER_STEP = 4;

  /** By then all producers are redirected, since a drained worker may exit soon after. */
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A pending response holds up the connection's other partitions, so a slow leader ends it. */
  private static final Duration LEADER_TIMEOUT = Duration.ofMillis(200);

  private static final long MAX_FORWARDED_BYTES = 16 << 20;
  private static final ProduceResult REDIRECT = new ProduceResult.NotLeader();

  private final EventLoop loop;
  private final RemotePartitions remotePartitions;
  private final Map<TopicPartition, Move> moves = new HashMap<>();
  private long forwardedBytes;

  ProducerRedirects(EventLoop loop, RemotePartitions remotePartitions) {
    this.loop = loop;
    this.remotePartitions = remotePartitions;
  }

  /** Answers a batch for a partition that this worker does not serve. */
  void answerBatch(
      TopicDescriptor topic,
      int partition,
      @Nullable Leader leader,
      ProducerBatch batch,
      Consumer<ProduceResult> callback) {
    if (leader == null || batch.producerId() == ProducerBatch.NO_PRODUCER_ID) {
      callback.accept(REDIRECT);
      return;
    }
    moves
        .compute(
            new TopicPartition(topic.name(), partition),
            (_, move) ->
                move != null && move.leader.epoch() == leader.epoch()
                    ? move
                    : new Move(topic, partition, leader))
        .answerBatch(batch, callback);
  }

  /** The redirects to one leader of one partition. */
  private final class Move {
    private final TopicDescriptor topic;
    private final int partition;
    private final Leader leader;
    private final long startNanos = loop.getNanoTime();
    private final Set<Long> redirectedSessionIds = new HashSet<>();
    private boolean redirectsAll;

    Move(TopicDescriptor topic, int partition, Leader leader) {
      this.topic = topic;
      this.partition = partition;
      this.leader = leader;
    }

    void answerBatch(ProducerBatch batch, Consumer<ProduceResult> callback) {
      if (forwardedBytes > MAX_FORWARDED_BYTES) {
        passResult(REDIRECT, callback);
      } else if (tryRedirect(batch.sessionId())) {
        // The leader's answer does not reach the client, so it confirms no other batch.
        forwardBatch(batch, loop.getRandom().nextLong(), _ -> {});
        callback.accept(REDIRECT);
      } else {
        var result = new CompletableFuture<ProduceResult>();
        loop.whenSucceeded(result, first -> passResult(first, callback));
        loop.schedule(LEADER_TIMEOUT, () -> result.complete(REDIRECT));
        forwardBatch(batch, batch.sessionId() + startNanos, result::complete);
      }
    }

    /** A redirect is final, as clients expect no acknowledgement behind a failed batch. */
    private boolean tryRedirect(long sessionId) {
      long elapsedNanos = loop.getNanoTime() - startNanos;
      if (redirectsAll || elapsedNanos >= MAX_DELAY_NANOS) {
        return true;
      }
      long stepCount = elapsedNanos / STEP_NANOS;
      if (redirectedSessionIds.size() < Math.pow(GROWTH_PER_STEP, (double) stepCount)) {
        redirectedSessionIds.add(sessionId);
      }
      return redirectedSessionIds.contains(sessionId);
    }

    /** Leaves it to the leader to report an error, when the client retries there. */
    private void passResult(ProduceResult result, Consumer<ProduceResult> callback) {
      redirectsAll |= !(result instanceof ProduceResult.Acknowledged);
      callback.accept(redirectsAll ? REDIRECT : result);
    }

    private void forwardBatch(
        ProducerBatch batch, long sessionId, Consumer<ProduceResult> callback) {
      int sizeBytes = batch.payload().length();
      forwardedBytes += sizeBytes;
      remotePartitions.produce(
          leader.broker().node(),
          topic,
          partition,
          batch.withSession(sessionId, batch.lastRecord()),
          result -> {
            forwardedBytes -= sizeBytes;
            callback.accept(result);
          });
    }
  }
}
