package dev.ebb.gateway.rpc;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.rpc.RpcMessage.Body;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads the output partitions of one other worker. Once a reader has reached a partition's end, a
 * long poll waits there, so that reads of an idle partition need no round trip.
 */
final class RemoteOutputReader implements OutputReader {
  /** A poll's records wait in memory for their reader, so they are few, and soon discarded. */
  private static final int MAX_POLL_BYTES = 64 << 10;

  private static final Duration POLL_RESULT_RETENTION = Duration.ofMillis(200);

  private final EventLoop loop;
  private final Function<Body, CompletableFuture<Body>> sender;
  private final Map<TopicPartition, PartitionTail> tails = new HashMap<>();

  /** {@code sender} takes a request to the worker, and returns its answer. */
  RemoteOutputReader(EventLoop loop, Function<Body, CompletableFuture<Body>> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  @Override
  public void fetch(
      TopicDescriptor topic,
      int partition,
      long offset,
      int maxBytes,
      Consumer<FetchResult> callback) {
    PartitionTail tail = getTail(topic, partition);
    Consumer<FetchResult> onResult =
        result -> {
          tail.pollIfAtEnd(offset, result);
          callback.accept(result);
        };
    if (tail.result != null && tail.offset == offset) {
      onResult.accept(tail.result);
    } else {
      sendRead(new RpcMessage.Fetch(topic.name(), partition, offset, maxBytes), onResult);
    }
  }

  @Override
  public void findOffset(
      TopicDescriptor topic, int partition, long timestampMs, Consumer<FetchResult> callback) {
    sendRead(new RpcMessage.FindOffset(topic.name(), partition, timestampMs), callback);
  }

  @Override
  public Cancellable watchPartition(TopicDescriptor topic, int partition, Runnable callback) {
    List<Runnable> watchers = getTail(topic, partition).watchers;
    watchers.add(callback);
    return () -> watchers.remove(callback);
  }

  private PartitionTail getTail(TopicDescriptor topic, int partition) {
    return tails.computeIfAbsent(new TopicPartition(topic.name(), partition), PartitionTail::new);
  }

  private void sendRead(Body request, Consumer<FetchResult> callback) {
    loop.whenSucceeded(
        sender.apply(request),
        answer ->
            callback.accept(
                switch (answer) {
                  case RpcMessage.Fetched(FetchResult.Records records) -> records;
                  case RpcMessage.ForeignOffset() -> new FetchResult.ForeignOffset();
                  case RpcMessage.BeyondEnd() -> new FetchResult.BeyondEnd();
                  default -> new FetchResult.NotLeader();
                }));
  }

  private final class PartitionTail {
    final List<Runnable> watchers = new ArrayList<>();
    long offset;

    /** What a read at {@code offset} returns: no records during the poll, and then its answer. */
    FetchResult.@Nullable Records result;

    private final TopicPartition partition;
    private boolean isPolling;
    private Cancellable expiry = () -> {};

    PartitionTail(TopicPartition partition) {
      this.partition = partition;
    }

    void pollIfAtEnd(long readOffset, FetchResult readResult) {
      if (isPolling || !(readResult instanceof FetchResult.Records read)) {
        return;
      }
      long nextOffset =
          read.messages().isEmpty() ? readOffset : read.baseOffset() + read.messages().size();
      if (nextOffset == read.endOffset()) {
        expiry.cancel();
        isPolling = true;
        offset = nextOffset;
        result = new FetchResult.Records(offset, List.of(), read.startOffset(), offset);
        var request =
            new RpcMessage.Fetch(partition.topic(), partition.partition(), offset, MAX_POLL_BYTES);
        sendRead(new RpcMessage.Poll(request), this::finishPoll);
      }
    }

    private void finishPoll(FetchResult answer) {
      isPolling = false;
      result = answer instanceof FetchResult.Records records ? records : null;
      expiry = loop.schedule(POLL_RESULT_RETENTION, () -> result = null);
      List<Runnable> callbacks = List.copyOf(watchers);
      watchers.clear();
      callbacks.forEach(Runnable::run);
    }
  }
}
