package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Consumes the output topics from their beginning on its own thread, and decides when the output is
 * complete and whether it is correct.
 */
public final class Checker implements AutoCloseable {
  /**
   * How long to wait for output after the load.
   *
   * @param idle the time without progress after which the reference starts
   * @param stragglers the limit for all expected output to arrive
   * @param duplicates the additional time in which surplus output is detected
   */
  public record Timeouts(Duration idle, Duration stragglers, Duration duplicates) {
    public static Timeouts ofStragglers(Duration stragglers) {
      return new Timeouts(Duration.ofSeconds(2), stragglers, Duration.ofSeconds(3));
    }
  }

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Consumer<byte[], byte[]> consumer;
  private final PipelineOutput outputs;
  private final Thread thread =
      Thread.ofPlatform().name("checker").daemon().unstarted(this::receiveRecords);
  private final List<Supplier<ReceiptListener>> listenerFactories = new CopyOnWriteArrayList<>();
  private volatile @Nullable Throwable failure;
  private volatile Instant lastReceiptTime = Instant.now();
  private volatile boolean closed;

  /** Takes ownership of {@code consumer}, and starts to consume. */
  public Checker(PipelineOutput outputs, Consumer<byte[], byte[]> consumer) {
    this.outputs = outputs;
    this.consumer = consumer;
    List<TopicPartition> partitions = findOutputPartitions(consumer.listTopics());
    consumer.assign(partitions);
    consumer.seekToBeginning(partitions);
    thread.setUncaughtExceptionHandler((_, cause) -> failure = cause);
    thread.start();
  }

  /** Measures the latency of the alerts that arrive from now on. */
  public LatencyRecorder recordLatency(Workload workload, LoadClock clock) {
    var recorder = new LatencyRecorder(workload, clock);
    addListenerFactory(recorder::stampReceipt);
    return recorder;
  }

  /** Adds what gives a listener to each batch of records, at the time of its receipt. */
  public void addListenerFactory(Supplier<ReceiptListener> factory) {
    listenerFactories.add(factory);
  }

  /**
   * Waits for the rest of the output, and verifies all of it. Call this after the load has ended.
   */
  public Verdict awaitVerdict(Timeouts timeouts) throws InterruptedException {
    Instant deadline = Instant.now().plus(timeouts.stragglers());
    // The reference uses every core, so it starts only once there are no receipts left to delay.
    Totals totals;
    do {
      totals = outputs.getTotals();
      Thread.sleep(timeouts.idle());
    } while (!totals.equals(outputs.getTotals()) && Instant.now().isBefore(deadline));

    long verifiedRecordCount = outputs.getRecordCount();
    Verdict verdict = outputs.verifyRecords();
    while (!outputs.getTotals().isAtLeast(verdict.expected()) && Instant.now().isBefore(deadline)) {
      throwIfFailed();
      Thread.sleep(POLL_INTERVAL);
    }
    Thread.sleep(timeouts.duplicates());
    throwIfFailed();
    return outputs.getRecordCount() == verifiedRecordCount ? verdict : outputs.verifyRecords();
  }

  public Instant getLastReceiptTime() {
    return lastReceiptTime;
  }

  /** Throws if the consumer has failed, for example because its offset went out of range. */
  public void throwIfFailed() {
    Throwable cause = failure;
    if (cause != null) {
      throw new KafkaException("the consumer failed: " + cause, cause);
    }
  }

  private List<TopicPartition> findOutputPartitions(Map<String, List<PartitionInfo>> topics) {
    List<String> required = outputs.listTopics();
    if (!topics.keySet().containsAll(required)) {
      throw new KafkaException(
          "expected the topics " + required + ", but found " + topics.keySet());
    }
    return Stream.concat(required.stream(), Stream.of(Outputs.DEAD_LETTERS))
        .flatMap(topic -> topics.getOrDefault(topic, List.of()).stream())
        .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
        .toList();
  }

  private ReceiptListener stampReceipt() {
    List<ReceiptListener> listeners = listenerFactories.stream().map(Supplier::get).toList();
    return (truck, timestamp, partition, isLowScore) ->
        listeners.forEach(
            listener -> listener.recordReceipt(truck, timestamp, partition, isLowScore));
  }

  private void receiveRecords() {
    try (consumer) {
      while (!closed) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_INTERVAL);
        if (!records.isEmpty()) {
          lastReceiptTime = Instant.now();
        }
        ReceiptListener listener = stampReceipt();
        records.forEach(record -> outputs.addRecord(record, listener));
      }
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
