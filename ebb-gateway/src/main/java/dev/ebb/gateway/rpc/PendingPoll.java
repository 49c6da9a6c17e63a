package dev.ebb.gateway.rpc;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The owner's side of a {@link RpcMessage.Poll}. */
record PendingPoll(
    EventLoop loop, OutputReader reader, TopicDescriptor topic, RpcMessage.Fetch request) {
  static final Duration MAX_WAIT = WorkerConnections.REQUEST_TIMEOUT.dividedBy(2);

  void start(Consumer<FetchResult> callback) {
    var waitEnded = new CompletableFuture<Void>();
    Runnable endWait = () -> waitEnded.complete(null);
    // Watch first, or a record that arrives during an asynchronous read would go unnoticed.
    Cancellable watch = reader.watchPartition(topic, request.partition(), endWait);
    // The idle polls of one worker end together, so that their answers share packets.
    long elapsedNanos = Math.floorMod(loop.getNanoTime(), MAX_WAIT.toNanos());
    Cancellable timer = loop.schedule(MAX_WAIT.minusNanos(elapsedNanos), endWait);
    Consumer<FetchResult> respond =
        result -> {
          watch.cancel();
          timer.cancel();
          callback.accept(result);
        };
    readRecords(
        result -> {
          if (result instanceof FetchResult.Records records && records.messages().isEmpty()) {
            loop.whenSucceeded(waitEnded, _ -> readRecords(respond));
          } else {
            respond.accept(result);
          }
        });
  }

  private void readRecords(Consumer<FetchResult> callback) {
    reader.fetch(topic, request.partition(), request.offset(), request.maxBytes(), callback);
  }
}
