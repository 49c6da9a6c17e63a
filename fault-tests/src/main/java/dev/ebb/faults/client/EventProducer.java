package dev.ebb.faults.client;

import dev.ebb.faults.history.Entry;
import dev.ebb.faults.history.History;
import dev.ebb.faults.pipeline.EventId;
import dev.ebb.faults.pipeline.HashChainPipeline;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** Sends the events of its own range of keys over the Kafka protocol, open loop. */
final class EventProducer {
  /** How a producer chooses partitions, and whether it times out. */
  enum Mode {
    DEFAULT_PARTITIONER(0),
    /** Each key goes to one partition, which is seldom the one that owns the key. */
    FOREIGN_PARTITIONER(1),
    /** A key's order then rests on sending each event after the previous one's acknowledgement. */
    RANDOM_PARTITION(2),
    /** Its sends time out during most outages, after which they may or may not be applied. */
    SHORT_TIMEOUT(3);

    private final int keyRangeIndex;

    Mode(int keyRangeIndex) {
      this.keyRangeIndex = keyRangeIndex;
    }
  }

  private record FailedBatch(Exception failure, int partition, long startMs, long failureMs) {}

  private final Mode mode;
  private final History history;
  private final Progress progress;
  private final RandomGenerator random;
  private final KafkaProducer<String, String> producer;
  private final int partitionCount;
  private final KeyRange keys;
  private final Set<Integer> blockedKeys = ConcurrentHashMap.newKeySet();

  /** Used only by the producer's network thread. */
  private @Nullable FailedBatch lastFailedBatch;

  EventProducer(
      Endpoint endpoint, Mode mode, History history, Progress progress, RandomGenerator random) {
    this.mode = mode;
    this.history = history;
    this.progress = progress;
    this.random = random;
    keys = new KeyRange(mode.keyRangeIndex, random);
    Map<String, Object> config = ClientConfig.createCommonConfig(endpoint);
    config.put(ProducerConfig.LINGER_MS_CONFIG, 10);
    config.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4");
    config.put(
        ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
        mode == Mode.SHORT_TIMEOUT ? Entry.Send.SHORT_TIMEOUT_MS : Integer.MAX_VALUE);
    config.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, Entry.Send.MAX_BLOCK_MS);
    producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    partitionCount = producer.partitionsFor(HashChainPipeline.INPUT_TOPIC).size();
  }

  void sendEvents(double eventsPerSecond, BooleanSupplier isStopped) throws InterruptedException {
    long startMs = System.currentTimeMillis();
    for (long index = 0; !isStopped.getAsBoolean(); index++) {
      long scheduledMs = startMs + (long) (index * 1000 / eventsPerSecond);
      long delayMs = scheduledMs - System.currentTimeMillis();
      if (delayMs > 0) {
        Thread.sleep(delayMs);
      }
      int key = keys.chooseKey();
      if (mode != Mode.RANDOM_PARTITION || blockedKeys.add(key)) {
        sendEvent(keys.createEvent(key), scheduledMs);
      }
    }
  }

  /** Fails the sends that are still unanswered. */
  void close() {
    producer.close(Duration.ZERO);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the outcome.
  private void sendEvent(EventId event, long scheduledMs) {
    history.append(new Entry.Send(scheduledMs, event, mode == Mode.SHORT_TIMEOUT));
    progress.addSend(event);
    Thread sendingThread = Thread.currentThread();
    long callMs = System.currentTimeMillis();
    producer.send(
        new ProducerRecord<>(
            HashChainPipeline.INPUT_TOPIC,
            choosePartition(event.key()),
            Integer.toString(event.key()),
            event.toString()),
        (metadata, failure) -> {
          long timeMs = System.currentTimeMillis();
          if (failure == null) {
            history.append(new Entry.Acknowledgement(timeMs, metadata.partition(), event));
            progress.addAcknowledgement(event);
            blockedKeys.remove(event.key());
          } else {
            // The callback runs inside send() only if the record did not enter the buffer.
            boolean isRefusal = Thread.currentThread().equals(sendingThread);
            long startMs =
                isRefusal
                    ? callMs
                    : findBatchStartMs(failure, metadata.partition(), callMs, timeMs);
            history.append(
                new Entry.Failure(
                    timeMs,
                    startMs,
                    metadata.partition(),
                    event,
                    isRefusal,
                    failure.getClass().getSimpleName()));
            progress.addFailure(event);
          }
        });
  }

  /** The callbacks of a batch run in order and back to back, with one exception object. */
  @SuppressWarnings("ReferenceEquality")
  private long findBatchStartMs(Exception failure, int partition, long callMs, long timeMs) {
    FailedBatch last = lastFailedBatch;
    boolean isSameBatch =
        last != null
            && last.failure() == failure
            && last.partition() == partition
            && callMs <= last.failureMs();
    if (last == null || !isSameBatch) {
      last = new FailedBatch(failure, partition, callMs, timeMs);
      lastFailedBatch = last;
    }
    return last.startMs();
  }

  private @Nullable Integer choosePartition(int key) {
    return switch (mode) {
      case DEFAULT_PARTITIONER, SHORT_TIMEOUT -> null;
      case FOREIGN_PARTITIONER -> key % partitionCount;
      case RANDOM_PARTITION -> random.nextInt(partitionCount);
    };
  }
}
