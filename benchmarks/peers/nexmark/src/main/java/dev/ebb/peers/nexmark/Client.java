package dev.ebb.peers.nexmark;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the events in an open loop, and checks the results. Arguments: the bootstrap address,
 * query, seed, rate, seconds of warm-up, timed seconds, and the start time in epoch milliseconds.
 */
public final class Client {
  private static final int WINDOW_SECONDS = 10;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofMinutes(2);

  /** Ticks follow the events for longer than any window lasts. */
  private static final Duration CLOSING_TIME = Duration.ofSeconds(12);

  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  /** How long the result must stay correct, so that duplicates are detected. */
  private static final Duration DUPLICATE_TIMEOUT = Duration.ofSeconds(3);

  private final String bootstrap;
  private final String query;
  private final EventSequence sequence;
  private final long timedStartMs;
  private final List<Histogram> windows;
  private final ResultDigest digest = new ResultDigest();

  private Client(String[] args) {
    int warmUpSeconds = Integer.parseInt(args[4]);
    int timedSeconds = Integer.parseInt(args[5]);
    bootstrap = args[0];
    query = args[1];
    long startMs = Long.parseLong(args[6]);
    sequence =
        new EventSequence(
            Long.parseLong(args[2]),
            Integer.parseInt(args[3]),
            startMs,
            warmUpSeconds + timedSeconds);
    timedStartMs = startMs + warmUpSeconds * 1_000L;
    windows =
        Stream.generate(() -> new Histogram(3))
            .limit(Math.ceilDiv(timedSeconds, WINDOW_SECONDS))
            .toList();
  }

  public static void main(String[] args) throws InterruptedException, ExecutionException {
    var client = new Client(args);
    var expected =
        new FutureTask<>(
            () -> {
              client.sendEvents();
              return new Reference(client.sequence).computeResult(client.query);
            });
    Thread.ofPlatform().name("generator").daemon().start(expected);
    client.receiveRows(expected);
    client.printLatency();
  }

  private void sendEvents() throws InterruptedException {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            bootstrap,
            "enable.metrics.push",
            false,
            "compression.type",
            "lz4",
            "linger.ms",
            20,
            "batch.size",
            128 << 10,
            "buffer.memory",
            128 << 20,
            "send.buffer.bytes",
            -1);
    var failure = new AtomicReference<@Nullable Exception>();
    Callback callback = (_, exception) -> failure.compareAndSet(null, exception);
    long maxLagMs = 0;
    long timedCount = 0;
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (long index = 0; index < sequence.getCount(); index++) {
        Event event = sequence.createEvent(index);
        long lagMs = System.currentTimeMillis() - event.timeMs();
        if (lagMs < 0) {
          Thread.sleep(-lagMs);
        }
        if (event.timeMs() >= timedStartMs) {
          maxLagMs = Math.max(maxLagMs, lagMs);
          timedCount++;
        }
        var _ =
            producer.send(
                new ProducerRecord<>(Event.TOPIC, Event.CODEC.toByteArray(event)), callback);
      }
      sendTicks(producer, callback);
    }
    if (failure.get() != null) {
      throw new KafkaException("a send failed", failure.get());
    }
    System.out.printf(
        "generator: %d timed events, at most %d ms behind its schedule%n", timedCount, maxLagMs);
  }

  private static void sendTicks(KafkaProducer<byte[], byte[]> producer, Callback callback)
      throws InterruptedException {
    int partitionCount = producer.partitionsFor(Event.TOPIC).size();
    for (long tick = 0; tick < CLOSING_TIME.dividedBy(TICK_INTERVAL); tick++) {
      Thread.sleep(TICK_INTERVAL);
      byte[] value = Event.CODEC.toByteArray(new Event.Tick(System.currentTimeMillis()));
      for (int partition = 0; partition < partitionCount; partition++) {
        var _ = producer.send(new ProducerRecord<>(Event.TOPIC, partition, null, value), callback);
      }
    }
  }

  /** Returns once the result is correct, and throws if it does not become or stay so. */
  private void receiveRows(FutureTask<ResultDigest.Summary> expected)
      throws InterruptedException, ExecutionException {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            bootstrap,
            "enable.metrics.push",
            false,
            "isolation.level",
            "read_committed",
            "fetch.max.wait.ms",
            100,
            "receive.buffer.bytes",
            -1,
            "max.poll.records",
            10_000);
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(Row.TOPIC).stream()
              .map(info -> new TopicPartition(Row.TOPIC, info.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      while (!expected.isDone()) {
        pollRows(consumer);
      }
      Instant deadline = Instant.now().plus(STRAGGLER_TIMEOUT);
      while (!digest.getSummary().equals(expected.get()) && Instant.now().isBefore(deadline)) {
        pollRows(consumer);
      }
      deadline = Instant.now().plus(DUPLICATE_TIMEOUT);
      while (Instant.now().isBefore(deadline)) {
        pollRows(consumer);
      }
    }
    if (!digest.getSummary().equals(expected.get())) {
      throw new IllegalStateException(
          "expected " + expected.get() + ", but received " + digest.getSummary());
    }
    System.out.printf("verdict: CORRECT, %d rows%n", digest.getSummary().rowCount());
  }

  private void pollRows(KafkaConsumer<byte[], byte[]> consumer) {
    var records = consumer.poll(POLL_TIMEOUT);
    long nowMs = System.currentTimeMillis();
    for (var record : records) {
      Row row = Row.CODEC.fromByteArray(record.value());
      digest.addRow(row);
      int window = (int) Math.floorDiv(row.timeMs() - timedStartMs, WINDOW_SECONDS * 1_000);
      if (window >= 0 && window < windows.size()) {
        windows.get(window).recordValue(Math.max(0, nowMs - row.timeMs()));
      }
    }
  }

  private void printLatency() {
    var overall = new Histogram(3);
    for (int i = 0; i < windows.size(); i++) {
      overall.add(windows.get(i));
      System.out.printf(
          "window at %d s: %s%n", i * WINDOW_SECONDS, describeLatency(windows.get(i)));
    }
    System.out.println("latency: " + describeLatency(overall));
  }

  private static String describeLatency(Histogram millis) {
    return "p50 %d ms, p99 %d ms, max %d ms"
        .formatted(
            millis.getValueAtPercentile(50), millis.getValueAtPercentile(99), millis.getMaxValue());
  }
}
