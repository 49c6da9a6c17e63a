package dev.ebb.simulated.client;

import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.TopicService;
import java.util.function.Consumer;

/** Reads one partition from its start, and then fetches each record as soon as it is released. */
final class PartitionConsumer extends PartitionClient {
  private static final int FETCH_BYTES = 64 << 10;

  private final OutputHistory history;
  private long nextOffset;

  PartitionConsumer(SimulatedCluster cluster, OutputHistory history) {
    super(cluster, history.topic, history.partition);
    this.history = history;
  }

  boolean isCaughtUp() {
    return nextOffset == history.getEndOffset();
  }

  @Override
  void onConnected() {
    fetchRecords();
  }

  private void fetchRecords() {
    long offset = nextOffset;
    this.<FetchResult>sendRequest(
        (service, callback) -> fetchOrWait(service, offset, callback),
        this::acceptResult,
        this::fetchRecords);
  }

  private void fetchOrWait(TopicService service, long offset, Consumer<FetchResult> callback) {
    service.fetch(
        topic,
        partition,
        offset,
        FETCH_BYTES,
        result -> {
          if (result instanceof FetchResult.Records records && records.messages().isEmpty()) {
            service.watchPartition(
                topic,
                partition,
                () -> service.fetch(topic, partition, offset, FETCH_BYTES, callback));
          } else {
            callback.accept(result);
          }
        });
  }

  private boolean acceptResult(FetchResult result) {
    if (!(result instanceof FetchResult.Records records)) {
      return false;
    }
    history.addRecords(records);
    nextOffset = Math.max(nextOffset, records.baseOffset() + records.messages().size());
    return true;
  }
}
