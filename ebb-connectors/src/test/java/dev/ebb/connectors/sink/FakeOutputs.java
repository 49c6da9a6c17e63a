package dev.ebb.connectors.sink;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** An output topic that every worker can read, as replaced owners can. */
final class FakeOutputs {
  static final TopicDescriptor TOPIC = new TopicDescriptor(FakeCoordinators.TOPIC, false, 64);

  /** The {@code maxBytes} of each partition's latest read. */
  final Map<Integer, Integer> readLimits = new HashMap<>();

  int maxFetchedRecords = 50;

  final long[] startOffsets = new long[TOPIC.partitionCount()];
  private final long[] endOffsets = new long[TOPIC.partitionCount()];
  private final Set<Runnable> watchers = new LinkedHashSet<>();

  void appendRecords(int partition, int count) {
    endOffsets[partition] += count;
    List<Runnable> woken = List.copyOf(watchers);
    watchers.clear();
    woken.forEach(Runnable::run);
  }

  List<String> listValues(int partition) {
    return LongStream.range(startOffsets[partition], endOffsets[partition])
        .mapToObj(offset -> partition + ":" + offset)
        .toList();
  }

  OutputReader createReader(EventLoop loop) {
    return new OutputReader() {
      @Override
      public void fetch(
          TopicDescriptor topic,
          int partition,
          long offset,
          int maxBytes,
          Consumer<FetchResult> callback) {
        readLimits.put(partition, maxBytes);
        long baseOffset = Math.max(offset, startOffsets[partition]);
        List<Message> messages =
            LongStream.range(baseOffset, endOffsets[partition])
                .limit(maxFetchedRecords)
                .mapToObj(each -> new Message(null, Bytes.encodeUtf8(partition + ":" + each)))
                .toList();
        callback.accept(
            new FetchResult.Records(
                baseOffset, messages, startOffsets[partition], endOffsets[partition]));
      }

      @Override
      public void findOffset(
          TopicDescriptor topic, int partition, long timestampMs, Consumer<FetchResult> callback) {
        throw new UnsupportedOperationException();
      }

      @Override
      public Cancellable watchPartition(TopicDescriptor topic, int partition, Runnable callback) {
        var isCancelled = new AtomicBoolean();
        watchers.add(
            () ->
                loop.execute(
                    () -> {
                      if (!isCancelled.get()) {
                        callback.run();
                      }
                    }));
        return () -> isCancelled.set(true);
      }
    };
  }
}
