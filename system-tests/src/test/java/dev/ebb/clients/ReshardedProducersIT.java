package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.process.CountingPipeline;
import dev.ebb.process.EbbProcesses;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Producers that keep running while their cluster is restored with another shard count. */
@EnabledIfEnvironmentVariable(named = "EBB_CLIENTS", matches = ".+")
class ReshardedProducersIT {
  @TempDir private Path directory;

  private final List<String> sentLines = new ArrayList<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private EbbProcesses ebb;

  @BeforeEach
  void startCluster() throws Exception {
    ebb = new EbbProcesses(directory);
    ebb.startCluster(
        0,
        "--pipeline=counting",
        "--jar=" + ebb.writePipelineJar(CountingPipeline.class),
        "--shards=4");
  }

  @AfterEach
  void stopCluster() {
    http.close();
    ebb.stopProcesses();
  }

  @Test
  void producersContinueAndNoRetryIsAppliedTwice() throws Exception {
    String address = ebb.getBootstrapAddress();
    String httpProducer =
        JsonMapper.shared().readTree(post("/producers", "").body()).path("producer").asString();
    String httpTarget = "/topics/lines?key=key&producer=" + httpProducer + "&sequence=";
    var retryCommand = new ArrayList<>(Client.createNodeCommand("kafkajs-lost-response.js"));
    retryCommand.addAll(List.of(address, "lines"));
    retryCommand.addAll(createLines("retried%d line"));
    try (var retryingKafkaJs = new Program(retryCommand, directory);
        var kafkaJs =
            new Program(
                Client.append(Client.createKafkaJsCommand(), "produce " + address + " lines"),
                directory);
        var java =
            new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", address),
                new StringSerializer(),
                new StringSerializer())) {
      await().atMost(Program.TIMEOUT).until(() -> !retryingKafkaJs.readLines().isEmpty());
      List<Integer> shardCounts = List.of(4, 3, 7);
      String httpBody = "";
      for (int cluster = 0; cluster < shardCounts.size(); cluster++) {
        if (cluster > 0) {
          restoreCluster(cluster, shardCounts.get(cluster));
          assertThat(post(httpTarget + (cluster - 1), httpBody).body()).contains("outcome unknown");
        }
        httpBody = String.join("\n", createLines("{\"key\":%d, \"cluster\":" + cluster + "}"));
        assertThat(post(httpTarget + cluster, httpBody).statusCode()).isEqualTo(200);
        kafkaJs.writeLine(
            createLines("kafkajs%d " + cluster).stream()
                .map(line -> line + "\t" + line)
                .collect(Collectors.joining("\t")));
        int sendCount = cluster + 1;
        await()
            .atMost(Program.TIMEOUT)
            .untilAsserted(
                () -> assertThat(kafkaJs.readLines()).as(kafkaJs::toString).hasSize(sendCount));
        List<String> lines = createLines("java%d " + cluster);
        for (int index = 0; index < lines.size(); index++) {
          int partition = index % shardCounts.get(cluster);
          java.send(new ProducerRecord<>("lines", partition, null, lines.get(index))).get();
        }
        if (cluster == 1) {
          retryingKafkaJs.writeLine("retry");
          assertThat(retryingKafkaJs.awaitExit(1).readErrors()).contains("type: 'UNKNOWN'");
        }
      }
    }

    var outputs = new ArrayList<String>();
    await()
        .atMost(Program.TIMEOUT)
        .until(
            () -> {
              ebb.readLines("counted", "group", _ -> true)
                  .forEach(line -> outputs.add(line.replaceFirst(" \\d+ \\d+$", "")));
              return outputs.containsAll(sentLines);
            });
    assertThat(outputs).containsExactlyInAnyOrderElementsOf(sentLines);
  }

  private void restoreCluster(int number, int shardCount) throws Exception {
    String backup = "backup-" + number;
    ebb.runEbb("backup", backup, "--store=data-" + (number - 1) + "/store", ebb.getUrlOption());
    ebb.stopProcesses();
    ebb.runEbb("restore", backup, "--store=data-" + number + "/store", "--shards=" + shardCount);
    ebb.replaceCluster(number);
  }

  private List<String> createLines(String format) {
    List<String> lines = IntStream.range(0, 14).mapToObj(format::formatted).toList();
    sentLines.addAll(lines);
    return lines;
  }

  private HttpResponse<String> post(String target, String body) {
    return Client.post(http, URI.create(ebb.getUrlOption().replace("--url=", "") + target), body);
  }
}
