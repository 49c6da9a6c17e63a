package dev.ebb.clients;

import static org.awaitility.Awaitility.await;

import dev.ebb.benchmarks.cluster.CpuSet;
import dev.ebb.benchmarks.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The commands of a real client. The producer reads lines from its input, and the consumer prints
 * values. {@code BOOTSTRAP}, {@code URL} and {@code GROUP} are placeholders.
 */
record Client(String name, List<String> producerCommand, List<String> consumerCommand) {
  static final Path HOME = Path.of(System.getProperty("ebb.home"));

  /** Set by .ci/run, to the directory of system-tests/clients/install. */
  static final String INSTALL_DIRECTORY = System.getenv("EBB_CLIENTS");

  static List<Client> listAll() {
    var clients = new ArrayList<Client>();
    List<String> java =
        createJavaCommand(System.getProperty("java.class.path"), JavaClient.class.getName());
    clients.add(
        new Client(
            "java",
            append(java, "produce BOOTSTRAP telemetry"),
            append(java, "consume BOOTSTRAP rejects GROUP")));
    List<String> ebb = List.of(HOME.resolve("bin/ebb").toString());
    clients.add(
        new Client(
            "ebb",
            append(ebb, "produce telemetry --key key --url URL"),
            append(ebb, "consume rejects --from-beginning --url URL")));
    clients.add(
        new Client(
            "console",
            append(
                createKafkaCommand("org.apache.kafka.tools.ConsoleProducer"),
                "--bootstrap-server BOOTSTRAP --topic telemetry --reader-property parse.key=true"
                    + " --message-send-max-retries 1000"),
            append(
                createKafkaCommand("org.apache.kafka.tools.consumer.ConsoleConsumer"),
                "--bootstrap-server BOOTSTRAP --topic rejects --group GROUP --from-beginning")));
    clients.add(
        new Client(
            "kcat",
            append(
                List.of("kcat"),
                "-E -b BOOTSTRAP -P -t telemetry -K \\t -X enable.idempotence=true"),
            append(
                List.of("kcat"),
                "-E -b BOOTSTRAP -u -X auto.offset.reset=earliest -G GROUP rejects")));
    List<String> node = createKafkaJsCommand();
    clients.add(
        new Client(
            "kafkajs",
            append(node, "produce BOOTSTRAP telemetry"),
            append(node, "consume BOOTSTRAP rejects GROUP")));
    return clients;
  }

  /** Starts the fleet pipeline, which copies the clients' records to the topic "rejects". */
  static LocalCluster startCluster(Path directory, String... arguments)
      throws IOException, InterruptedException {
    var cluster =
        new LocalCluster(
            new LocalCluster.Config(
                HOME.resolve("bin/ebb"),
                CpuSet.readAllowed(),
                List.of(arguments),
                directory,
                false));
    Files.writeString(cluster.getFencesFile(), "{\"type\":\"FeatureCollection\",\"features\":[]}");
    cluster.start();
    return cluster;
  }

  static JsonNode getStatus(LocalCluster cluster) throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(cluster.getAdminUri().resolve("/status")).build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return JsonMapper.shared()
          .readTree(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
    }
  }

  /** Repeats the request while the cluster says so, as a user's program must. */
  static HttpResponse<String> post(HttpClient http, URI target, String body) {
    var request =
        HttpRequest.newBuilder(target)
            .header("Content-Type", "application/x-ndjson")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return await()
        .atMost(Program.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
            response -> response.headers().firstValue("Retry-After").isEmpty());
  }

  static List<String> createKafkaJsCommand() {
    return createNodeCommand("kafkajs-client.js");
  }

  static List<String> createNodeCommand(String script) {
    return List.of(
        "env",
        "NODE_PATH=" + INSTALL_DIRECTORY + "/node_modules",
        "node",
        HOME.resolve("system-tests/clients/" + script).toString());
  }

  /** Returns the command for a main class of Apache Kafka. */
  static List<String> createKafkaCommand(String mainClass) {
    return createJavaCommand(INSTALL_DIRECTORY + "/kafka/*", mainClass);
  }

  static List<String> append(List<String> command, String arguments) {
    var extended = new ArrayList<>(command);
    extended.addAll(List.of(arguments.split(" ")));
    return extended;
  }

  boolean usesKafkaProtocol() {
    return consumerCommand.contains("GROUP");
  }

  /** After some errors, KafkaJS restarts its consumer at the committed offsets. */
  boolean mayReadTwice() {
    return name.equals("kafkajs");
  }

  private static List<String> createJavaCommand(String classPath, String mainClass) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return List.of(
        java,
        "-Xmx512m",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-cp",
        classPath,
        mainClass);
  }
}
