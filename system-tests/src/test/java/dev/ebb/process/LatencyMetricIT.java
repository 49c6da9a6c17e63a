package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Compares {@code latency_p99_ms} with what a client measures. */
class LatencyMetricIT {
  private static final int PARTITION_COUNT = 4;
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(3);

  @TempDir private static Path directory;
  private static EbbProcesses ebb;

  @BeforeAll
  static void startCluster() throws IOException {
    ebb = new EbbProcesses(directory);
    ebb.startCluster(
        0,
        "--pipeline=counting",
        "--jar=" + ebb.writePipelineJar(CountingPipeline.class),
        "--shards=" + PARTITION_COUNT);
  }

  @BeforeEach
  void waitUntilSettled() {
    SettledCluster.waitUntilSettled(ebb::fetchStatus, 2);
    waitUntilNoLatencyIsReported();
  }

  @AfterAll
  static void stopCluster() {
    ebb.stopProcesses();
  }

  @Test
  void staysBelowTheSlowestRecordWhenKeysArriveAtWrongPartitions() throws IOException {
    var reportedMs = new ArrayList<Long>();
    long maxLatencyMs = 0;
    try (var client = new RoundTripClient()) {
      for (int round = 0; round < 40 || reportedMs.isEmpty(); round++) {
        maxLatencyMs = Math.max(maxLatencyMs, client.measureRoundMs());
        JsonNode latency = ebb.fetchStatus().path("latency_p99_ms");
        if (latency.isNumber()) {
          reportedMs.add(latency.asLong());
        }
      }
      maxLatencyMs = Math.max(maxLatencyMs, client.measureRemainingMs());
    }

    // The tolerance is the width of a histogram's bucket.
    assertThat(Collections.max(reportedMs)).isBetween(1L, Math.round(1.07 * (double) maxLatencyMs));
  }

  @Test
  void isNullWithoutOutputsAndDuringAReplay() throws IOException {
    try (var client = new RoundTripClient()) {
      client.measureRoundMs();
      client.measureRemainingMs();
    }
    waitUntilNoLatencyIsReported();
    long pid =
        ebb.fetchStatus()
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("tasks").asInt() > 0 && !node.path("is_leader").asBoolean())
            .findFirst()
            .orElseThrow()
            .path("pid")
            .asLong();

    ProcessHandle.of(pid).orElseThrow().destroyForcibly();

    await()
        .atMost(EbbProcesses.TIMEOUT)
        .during(OBSERVATION_TIME)
        .until(
            () -> {
              JsonNode status = ebb.fetchStatus();
              assertThat(status.path("latency_p99_ms").isNull()).as(status.toString()).isTrue();
              return status.path("is_ready").asBoolean();
            });
  }

  /** A single null can precede the report of the last outputs. */
  private static void waitUntilNoLatencyIsReported() {
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .during(OBSERVATION_TIME)
        .until(() -> ebb.fetchStatus().path("latency_p99_ms").isNull());
  }

  /** Sends records continuously, to partitions that do not depend on their keys. */
  private static final class RoundTripClient implements AutoCloseable {
    private static final int ROUND_RECORD_COUNT = 250;

    private final Map<String, Object> settings =
        Map.of("bootstrap.servers", ebb.getBootstrapAddress());
    private final KafkaProducer<String, String> producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    private final KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();
    private final AtomicInteger pendingCount = new AtomicInteger();

    RoundTripClient() {
      consumer.assign(
          consumer.partitionsFor("counted").stream()
              .map(info -> new TopicPartition(info.topic(), info.partition()))
              .toList());
      consumer.assignment().forEach(consumer::position);
      var _ = sender.scheduleWithFixedDelay(this::sendRecord, 0, 1, TimeUnit.MILLISECONDS);
    }

    /** Receives the next outputs, and returns their highest latency. */
    long measureRoundMs() {
      return measureOutputsMs(ROUND_RECORD_COUNT);
    }

    /** Stops sending, receives all further outputs, and returns their highest latency. */
    long measureRemainingMs() {
      sender.close();
      return measureOutputsMs(pendingCount.get());
    }

    private long measureOutputsMs(int minOutputCount) {
      var latenciesMs = new ArrayList<Long>();
      while (latenciesMs.size() < minOutputCount) {
        ConsumerRecords<String, String> records = consumer.poll(EbbProcesses.TIMEOUT);
        assertThat(records).isNotEmpty();
        records.forEach(
            record ->
                latenciesMs.add(
                    System.currentTimeMillis() - Long.parseLong(record.value().split(" ", -1)[1])));
      }
      pendingCount.addAndGet(-latenciesMs.size());
      return latenciesMs.stream().max(Long::compare).orElse(0L);
    }

    @Override
    public void close() {
      sender.close();
      producer.close();
      consumer.close();
    }

    private void sendRecord() {
      pendingCount.incrementAndGet();
      var random = ThreadLocalRandom.current();
      String line = random.nextInt(1000) + " " + System.currentTimeMillis();
      var _ =
          producer.send(new ProducerRecord<>("lines", random.nextInt(PARTITION_COUNT), null, line));
    }
  }
}
