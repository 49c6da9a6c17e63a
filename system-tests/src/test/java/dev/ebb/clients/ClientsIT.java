package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.benchmarks.cluster.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs real clients against real processes. The fleet pipeline copies their records to "rejects".
 */
@EnabledIfEnvironmentVariable(named = "EBB_CLIENTS", matches = ".+")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClientsIT {
  private static final int KEY_COUNT = 8;

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static Admin admin;

  private final List<Program> programs = new ArrayList<>();
  private final List<Socket> uploads = new ArrayList<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private final Map<String, List<String>> sentByKey = new TreeMap<>();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = Client.startCluster(directory, "--workers=3");
    admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapAddress()));
  }

  @AfterAll
  static void stopCluster() {
    admin.close(Duration.ZERO);
    cluster.close();
  }

  @AfterEach
  void stopClients() throws IOException {
    for (Socket upload : uploads) {
      upload.close();
    }
    programs.forEach(Program::close);
    http.close();
  }

  @Test
  @Order(2)
  void everyClientProducesAndConsumesThroughAFailoverAndMigrations() throws Exception {
    List<Client> clients = Client.listAll();
    var groups = new HashMap<Client, String>();
    var producers = new HashMap<Client, Program>();
    var consumers = new HashMap<Client, Program>();
    JsonNode victim = getStatus().path("nodes").get(1);
    for (Client client : clients) {
      groups.put(client, findGroupOn(victim.path("id").asInt(), client.name()));
      producers.put(client, startProgram(client.producerCommand(), ""));
      consumers.put(client, startProgram(client.consumerCommand(), groups.get(client)));
    }

    try (var feeder = Executors.newSingleThreadScheduledExecutor()) {
      feeder.scheduleWithFixedDelay(
          () -> producers.forEach(this::sendRecord), 0, 50, TimeUnit.MILLISECONDS);
      for (Client client : clients) {
        waitUntil(
            consumers.get(client),
            () ->
                consumers.get(client).readLines().stream()
                    .anyMatch(line -> line.contains(client.name())));
      }
      ProcessHandle.of(victim.path("pid").asLong()).orElseThrow().destroyForcibly();
      waitUntil(
          "the node's restart",
          () ->
              getStatus()
                  .path("nodes")
                  .valueStream()
                  .anyMatch(
                      node ->
                          node.path("id").equals(victim.path("id"))
                              && !node.path("pid").equals(victim.path("pid"))));
      long migrationCount = getStatus().path("migrations").path("completed").asLong();
      runEbb("scale 4", 0);
      waitUntil(
          "a migration",
          () -> getStatus().path("migrations").path("completed").asLong() > migrationCount);
    }
    for (Client client : clients) {
      producers.get(client).awaitExit(0);
    }
    for (Client client : clients) {
      verifyReceived(client, consumers.get(client));
      consumers.get(client).stop();
    }

    sentByKey.clear();
    Client last = clients.getFirst();
    Program producer = startProgram(last.producerCommand(), "");
    sendRecord(new Client("resumed", last.producerCommand(), last.consumerCommand()), producer);
    for (Client client : clients) {
      consumers.compute(
          client,
          (_, _) ->
              client.usesKafkaProtocol()
                  ? startProgram(client.consumerCommand(), groups.get(client))
                  : null);
    }
    producer.awaitExit(0);
    for (var entry : consumers.entrySet()) {
      verifyReceived(entry.getKey(), entry.getValue());
      entry.getValue().stop();
    }
  }

  @Test
  @Order(1)
  void httpRetriesAreSafeAndStateIsReadable() throws Exception {
    String producer =
        JsonMapper.shared().readTree(post("/producers", "").body()).path("producer").asString();
    String target = "/topics/telemetry?key=truck&producer=" + producer + "&sequence=";
    String assignment =
        "{\"type\":\"assignment\",\"truck\":7,\"driver\":%d,\"depot\":1,\"region\":1,\"limit\":90}\r\n";

    assertThat(post("/topics/telemetry", assignment.formatted(100)).body())
        .contains("POST /producers");
    assertThat(post(target + 0, assignment.formatted(100) + "\n{").body())
        .contains("line 3: invalid JSON");
    assertThat(post(target + 0, "\uFEFF" + assignment.formatted(101)).body())
        .contains("\"records\":1");
    assertThat(post(target + 0, "\uFEFF" + assignment.formatted(101)).statusCode()).isEqualTo(200);
    assertThat(post(target + 0, assignment.formatted(102)).statusCode()).isEqualTo(409);
    assertThat(post(target + 5, assignment.formatted(103)).statusCode()).isEqualTo(200);
    assertThat(post(target + 0, "\uFEFF" + assignment.formatted(101)).statusCode()).isEqualTo(409);

    assertThat(runEbb("state get enrich 7", 0).readLines()).anyMatch(line -> line.contains("103"));
    assertThat(runEbb("state get missing 7", 1).readErrors()).contains("no keyed stage 'missing'");
  }

  @Test
  @Order(3)
  void retentionKeepsWhatAGroupHasNotRead() throws Exception {
    runEbb("topics telemetry --at-least-once", 0);
    waitUntil(
        "the new setting",
        () -> post("/topics/telemetry?key=key", "{\"key\":\"a\"}").statusCode() == 200);
    int partitionCount =
        admin
            .describeTopics(List.of("rejects"))
            .allTopicNames()
            .get()
            .get("rejects")
            .partitions()
            .size();
    var partition =
        new TopicPartition(
            "rejects", Utils.toPositive(Utils.murmur2(new byte[] {'a'})) % partitionCount);
    long committedOffset = getOffset(partition, OffsetSpec.latest());
    admin
        .deleteConsumerGroups(
            admin.listGroups().all().get().stream().map(GroupListing::groupId).toList())
        .all()
        .get();
    admin
        .alterConsumerGroupOffsets(
            "slow", Map.of(partition, new OffsetAndMetadata(committedOffset)))
        .all()
        .get();
    waitUntil(
        "the new setting",
        () ->
            post("/topics/telemetry?key=key", "{\"key\":\"a\",\"unread\":1}").statusCode() == 200);

    runEbb("topics rejects --retention 0", 0);
    waitUntil("the deletion", () -> getOffset(partition, OffsetSpec.earliest()) == committedOffset);
    List<String> describeCommand =
        Client.append(
            Client.createKafkaCommand("org.apache.kafka.tools.TopicCommand"),
            "--bootstrap-server BOOTSTRAP --describe");
    waitUntil(
        "the description",
        () ->
            startProgram(describeCommand, "").awaitExit(0).readLines().stream()
                .anyMatch(line -> line.contains("rejects") && line.contains("retention.ms=0")));
    assertThat(runEbb("consume rejects --from-beginning --exit-at-end", 0).readLines())
        .anyMatch(line -> line.contains("unread"));

    runEbb("topics rejects --delete-unread", 0);
    waitUntil("the deletion", () -> getOffset(partition, OffsetSpec.earliest()) > committedOffset);
  }

  @Test
  @Order(4)
  void httpAnswers429WhileTooManyBytesAreInFlight() throws Exception {
    var request =
        HttpRequest.newBuilder(cluster.getAdminUri().resolve("/topics/telemetry"))
            .POST(HttpRequest.BodyPublishers.ofString("1"))
            .build();
    waitUntil(
        "status 429",
        () -> {
          // Each upload has no declared length, and so reserves the largest body.
          for (int index = 0; index < 4; index++) {
            startUpload();
          }
          HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
          return response.statusCode() == 429
              && response.headers().firstValue("Retry-After").isPresent();
        });
  }

  private void startUpload() throws IOException {
    var socket = new Socket(cluster.getAdminUri().getHost(), cluster.getAdminUri().getPort());
    uploads.add(socket);
    String head =
        "POST /topics/telemetry HTTP/1.1\r\n"
            + "Host: localhost\r\n"
            + "Content-Type: application/x-ndjson\r\n"
            + "Transfer-Encoding: chunked\r\n\r\n";
    socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
  }

  private static long getOffset(TopicPartition partition, OffsetSpec position) throws Exception {
    return admin.listOffsets(Map.of(partition, position)).partitionResult(partition).get().offset();
  }

  private void sendRecord(Client client, Program producer) {
    int number = sentByKey.values().stream().mapToInt(List::size).sum();
    String key = client.name() + "-" + new Random(number).nextInt(Integer.MAX_VALUE) % KEY_COUNT;
    String value = "{\"key\":\"%s\",\"number\":%d}".formatted(key, number);
    sentByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(value);
    producer.writeLine(client.usesKafkaProtocol() ? key + "\t" + value : value);
  }

  private void verifyReceived(Client client, Program consumer) {
    var expected = sentByKey.values().stream().flatMap(List::stream).collect(Collectors.toSet());
    waitUntil(consumer, () -> Set.copyOf(consumer.readLines()).containsAll(expected));
    List<String> lines = consumer.readLines();
    assertThat(
            (client.mayReadTwice() ? lines.stream().distinct() : lines.stream())
                .collect(
                    Collectors.groupingBy(
                        line -> JsonMapper.shared().readTree(line).path("key").asString())))
        .as(client.name())
        .isEqualTo(sentByKey);
  }

  /** Returns the name of a group that {@code nodeId} coordinates. */
  private static String findGroupOn(int nodeId, String prefix) throws Exception {
    for (int suffix = 0; ; suffix++) {
      String group = prefix + suffix;
      if (admin.describeConsumerGroups(List.of(group)).all().get().get(group).coordinator().id()
          == nodeId) {
        return group;
      }
    }
  }

  private Program startProgram(List<String> command, String group) {
    var values =
        Map.of(
            "BOOTSTRAP",
            cluster.getBootstrapAddress(),
            "URL",
            cluster.getAdminUri().toString(),
            "GROUP",
            group);
    programs.add(
        new Program(
            command.stream().map(argument -> values.getOrDefault(argument, argument)).toList(),
            directory));

    return programs.getLast();
  }

  private Program runEbb(String arguments, int expectedCode) throws InterruptedException {
    return startProgram(
            Client.append(
                List.of(Client.HOME.resolve("bin/ebb").toString()), arguments + " --url URL"),
            "")
        .awaitExit(expectedCode);
  }

  private JsonNode getStatus() throws IOException, InterruptedException {
    return Client.getStatus(cluster);
  }

  private HttpResponse<String> post(String target, String body) {
    return Client.post(http, cluster.getAdminUri().resolve(target), body);
  }

  private static void waitUntil(Object subject, Callable<Boolean> condition) {
    await()
        .atMost(Program.TIMEOUT)
        .untilAsserted(() -> assertThat(condition.call()).as(subject::toString).isTrue());
  }
}
