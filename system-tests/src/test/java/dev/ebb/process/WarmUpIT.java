package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new worker processes live records before its first task, and that changes no result. */
class WarmUpIT {
  private static final int KEY_COUNT = 100;

  @TempDir private Path directory;
  private EbbProcesses ebb;
  private int sequence;

  @AfterEach
  void stopProcesses() {
    ebb.stopProcesses();
  }

  @Test
  void warmsUpWithoutAnyEffectOnTheCluster() throws Exception {
    ebb = new EbbProcesses(directory);
    ebb.startCluster(
        0,
        "--pipeline=counting",
        "--jar=" + ebb.writePipelineJar(CountingPipeline.class),
        "--shards=2");

    try (var producer = createProducer();
        var sender = Executors.newSingleThreadScheduledExecutor()) {
      sendLines(producer);
      producer.flush();
      sender.scheduleWithFixedDelay(() -> sendLines(producer), 0, 50, TimeUnit.MILLISECONDS);
      ebb.runEbb("scale", "3", ebb.getUrlOption());
      // An attempt whose checkpoint is deleted meanwhile ends without records, and is repeated.
      await()
          .atMost(EbbProcesses.TIMEOUT)
          .untilAsserted(
              () -> assertThat(ebb.readLogs(0)).containsPattern("The warm-up ended after [1-9]"));
    }

    assertThat(ebb.readLogs(0)).doesNotContain("[private");
    assertThat(ebb.readLines("counted", "test", _ -> true))
        .allMatch(line -> line.matches("\\d+ (\\d+) \\1 \\1"));
    waitForAllCopies();
  }

  @Test
  void survivesWarmUpsAndDeploysOfCodeThatNeedsItsOrder() throws Exception {
    ebb = new EbbProcesses(directory);
    String jarOption = "--jar=" + ebb.writePipelineJar(OrderedPipeline.class);
    ebb.startCluster(0, "--pipeline=ordered", jarOption, "--shards=3");

    try (var producer = createProducer();
        var sender = Executors.newSingleThreadScheduledExecutor()) {
      sender.scheduleWithFixedDelay(() -> sendLines(producer), 0, 50, TimeUnit.MILLISECONDS);
      ebb.awaitLines("copies", "first", KEY_COUNT);
      ebb.runEbb(
          "deploy", "--pipeline=ordered", jarOption, "--param=version=2", ebb.getUrlOption());
      ebb.runEbb("scale", "3", ebb.getUrlOption());
      await()
          .atMost(EbbProcesses.TIMEOUT)
          .untilAsserted(() -> assertThat(ebb.readLogs(0)).contains("The warm-up ended after"));
    }

    waitForAllCopies();
    assertThat(ebb.readLines("copies", "test", _ -> true))
        .noneMatch(line -> line.equals("half built"));
    assertThat(ebb.readLogs(0)).doesNotContain("record timeout", "TimeoutException");
  }

  private KafkaProducer<String, String> createProducer() {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", ebb.getBootstrapAddress(), "linger.ms", 20),
        new StringSerializer(),
        new StringSerializer());
  }

  private void waitForAllCopies() {
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(ebb.readLines("copies", "group-" + System.nanoTime(), _ -> true).size())
                    .isEqualTo(KEY_COUNT * sequence));
  }

  private void sendLines(KafkaProducer<String, String> producer) {
    for (int key = 0; key < KEY_COUNT; key++) {
      producer.send(new ProducerRecord<>("lines", Integer.toString(key), key + " " + sequence));
    }
    sequence++;
  }
}
