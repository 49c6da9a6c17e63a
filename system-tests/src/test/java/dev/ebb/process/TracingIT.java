package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Plants a cause of latency, and reads the diagnosis from the status. */
class TracingIT {
  private static final long WINDOW_MS = 10_000;

  /** A worker reports a latency once a second, and after the consumer's next fetch. */
  private static final long REPORT_DELAY_MS = 2000;

  @TempDir private static Path directory;
  private static EbbProcesses ebb;
  private static KafkaProducer<String, String> producer;
  private static KafkaConsumer<String, String> consumer;

  @BeforeAll
  static void startCluster() throws IOException {
    ebb = new EbbProcesses(directory);
    ebb.startCluster(
        0, "--pipeline=sleeping", "--jar=" + ebb.writePipelineJar(SleepingPipeline.class));
    Map<String, Object> settings =
        Map.of("bootstrap.servers", ebb.getBootstrapAddress(), "fetch.max.wait.ms", 10);
    producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.assign(
        consumer.partitionsFor("outputs").stream()
            .map(info -> new TopicPartition(info.topic(), info.partition()))
            .toList());
    consumer.assignment().forEach(consumer::position);
  }

  @AfterAll
  static void stopCluster() {
    producer.close();
    consumer.close();
    ebb.stopProcesses();
  }

  @Test
  void namesASlowStage() throws Exception {
    JsonNode window = runUntilLateWindow(Duration.ofSeconds(1), Duration.ZERO);

    assertThat(window.path("longest_wait").asString()).as(window.toString()).isEqualTo("execution");
    assertThat(window.path("cause").asString()).isEqualTo("stage 'sleep'");
    assertThat(ebb.runEbb("status", ebb.getUrlOption()))
        .contains("execution on node-" + window.path("node") + ", cause stage 'sleep'");
    LocalDate day =
        LocalDate.ofInstant(
            Instant.ofEpochMilli(window.path("end_time_ms").asLong()), ZoneId.systemDefault());
    assertThat(ebb.runEbb("history", "--day=" + day, ebb.getUrlOption()))
        .contains("cause stage 'sleep'");
  }

  @Test
  void namesAPausedConsumer() throws Exception {
    JsonNode window = runUntilLateWindow(Duration.ZERO, Duration.ofSeconds(3));

    assertThat(window.path("longest_wait").asString()).as(window.toString()).isEqualTo("consumer");
    assertThat(window.path("cause").asString()).isEqualTo("slow_consumer");
  }

  /**
   * Sends one line at a time, and returns the first late window that begins after the first line's
   * output. An earlier one can have the delay of a cold JVM or of another test.
   */
  private static JsonNode runUntilLateWindow(Duration stageSleep, Duration consumerPause)
      throws Exception {
    long startTimeMs = System.currentTimeMillis();
    long firstOutputTimeMs = Long.MAX_VALUE;
    for (int key = 0;
        System.currentTimeMillis() - startTimeMs < EbbProcesses.TIMEOUT.toMillis();
        key++) {
      producer.send(new ProducerRecord<>("lines", key + " " + stageSleep.toMillis())).get();
      Thread.sleep(consumerPause);
      assertThat(consumer.poll(EbbProcesses.TIMEOUT)).hasSize(1);
      firstOutputTimeMs = Math.min(firstOutputTimeMs, System.currentTimeMillis());
      for (JsonNode window : ebb.fetchStatus().path("late_windows")) {
        if (window.path("end_time_ms").asLong() - WINDOW_MS > firstOutputTimeMs + REPORT_DELAY_MS) {
          return window;
        }
      }
    }
    throw new AssertionError("no window was late: " + ebb.fetchStatus());
  }
}
