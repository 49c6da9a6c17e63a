package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ebb.benchmarks.cluster.CpuSet;
import dev.ebb.benchmarks.cluster.Credentials;
import dev.ebb.benchmarks.cluster.LocalCluster;
import dev.ebb.cli.credentials.UserCredentials;
import dev.ebb.cli.provision.ProvisioningMessage;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.security.Secrets;
import dev.ebb.cluster.security.Tls;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Uses every port of a cluster with TLS, with the right credentials and with wrong ones. */
class SecurityIT {
  private static final Path HOME = Path.of(System.getProperty("ebb.home"));
  private static final String LAUNCHER = HOME.resolve("bin/ebb").toString();
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** A disk that stalls for a second causes an election, which no test of rights depends on. */
  private static final String NO_LEADER = "the coordinators have no leader";

  @TempDir private static Path directory;
  private static Path credentials;

  /** These have the same certificate, and other secrets. */
  private static Path foreignCredentials;

  private static LocalCluster cluster;

  private record Result(int exitCode, String output) {}

  @BeforeAll
  static void startCluster() throws Exception {
    credentials = directory.resolve("credentials");
    foreignCredentials = directory.resolve("foreign");
    runEbb("credentials", "create", credentials, "--hosts=127.0.0.1");
    runEbb("credentials", "create", foreignCredentials, "--tls-files", credentials.resolve("node"));
    runEbb("credentials", "add-user", credentials, "reports", "consume", "--groups=shared-*");
    var arguments = List.of("--workers=1", "--credentials=" + credentials.resolve("node"));
    cluster =
        new LocalCluster(
            new LocalCluster.Config(
                Path.of(LAUNCHER), CpuSet.readAllowed(), arguments, directory, false),
            new Credentials(credentials.resolve("admin")));
    Files.copy(
        HOME.resolve("examples/fleet/src/test/resources/fleet-vectors/fences.geojson"),
        cluster.getFencesFile());
    cluster.start();
  }

  /** This runs last, so that the logs have seen every refusal. */
  @AfterAll
  static void checkThatNoSecretIsVisible() throws Exception {
    try (var _ = cluster;
        var files = Files.walk(cluster.getDirectory())) {
      var text = new StringBuilder(sendHttp("admin", "/status", null).body());
      listNodeArguments().forEach(text::append);
      for (Path log : files.filter(file -> file.toString().endsWith(".log")).toList()) {
        text.append(Files.readString(log, StandardCharsets.ISO_8859_1));
      }
      assertThat(text).contains("Refusing", "--coordinators=");
      for (String file :
          List.of("node/secret", "admin/token", "producer/token", "consumer/token")) {
        assertThat(text).doesNotContain(Secrets.readSecret(credentials.resolve(file)));
        assertThat(text).doesNotContain(Secrets.readSecret(foreignCredentials.resolve(file)));
      }
    }
  }

  @Test
  void refusesToListenBeyondLoopbackWithoutCredentials() throws Exception {
    Result result =
        runEbb(
            "node",
            "--id=9",
            "--bind=0.0.0.0",
            "--advertise=localhost",
            "--coordinators=1=127.0.0.1:1",
            "--data",
            directory.resolve("node-9"));
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.output()).contains("needs --credentials");
  }

  @Test
  void servesAProducerAndAConsumerWithTheirRights() throws Exception {
    sendRecord(readSettings(credentials, "producer"));
    try (var consumer = createRejectsConsumer("consumer")) {
      assertThat(consumer.poll(TIMEOUT)).extracting(record -> record.value()).contains("invalid");
    }
  }

  @Test
  void deniesKafkaRequestsWithoutTheRight() {
    assertThatThrownBy(() -> sendRecord(readSettings(credentials, "consumer")))
        .rootCause()
        .isInstanceOf(AuthorizationException.class);
    try (var consumer = createRejectsConsumer("producer")) {
      assertThatThrownBy(() -> consumer.poll(TIMEOUT))
          .isInstanceOf(TopicAuthorizationException.class);
      assertThatThrownBy(() -> consumer.endOffsets(consumer.assignment()))
          .isInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void givesGroupsOnlyToConsumers() {
    var offsets = Map.of(new TopicPartition("rejects", 0), new OffsetAndMetadata(0));
    try (var consumer = createGroupConsumer("consumer", "test")) {
      consumer.commitSync(offsets);
    }
    try (var consumer = createGroupConsumer("producer", "test")) {
      assertThatThrownBy(() -> consumer.commitSync(offsets))
          .isInstanceOf(GroupAuthorizationException.class);
      consumer.subscribe(List.of("rejects"));
      assertThatThrownBy(() -> consumer.poll(TIMEOUT))
          .isInstanceOf(GroupAuthorizationException.class);
    }
  }

  @Test
  void deniesAConsumerTheGroupOfAnotherUser() {
    var offsets = Map.of(new TopicPartition("rejects", 0), new OffsetAndMetadata(0));
    try (var owner = createGroupConsumer("admin", "administrators");
        var consumer = createGroupConsumer("consumer", "administrators")) {
      owner.commitSync(offsets);

      assertThatThrownBy(() -> consumer.commitSync(offsets))
          .isInstanceOf(GroupAuthorizationException.class);
    }
  }

  @Test
  void sharesAGroupOnlyWithAdministratorsAndGrantees() {
    for (String user : List.of("consumer", "admin", "reports", "consumer")) {
      commitOffset(user, "shared-1");
    }
    commitOffset("consumer", "private");

    try (var member = createGroupConsumer("reports", "private")) {
      var partition = new TopicPartition("rejects", 0);
      assertThat(member.committed(Set.of(partition))).containsValue(new OffsetAndMetadata(0));
      member.subscribe(List.of("rejects"));
      assertThatThrownBy(() -> member.poll(TIMEOUT))
          .isInstanceOf(GroupAuthorizationException.class);
    }
  }

  @Test
  void refusesAKafkaClientWithAWrongToken() {
    assertThatThrownBy(() -> sendRecord(readSettings(foreignCredentials, "producer")))
        .rootCause()
        .isInstanceOf(SaslAuthenticationException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PLAINTEXT", "SASL_PLAINTEXT", "SSL"})
  void refusesAKafkaClientWithoutSaslOrTls(String protocol) {
    Map<String, Object> settings = readSettings(credentials, "producer");
    settings.putAll(Map.of("security.protocol", protocol, "max.block.ms", 1000));
    assertThatThrownBy(() -> sendRecord(settings)).hasMessageContaining("not present in metadata");
  }

  @Test
  void checksTheRightOfEachHttpRequest() throws Exception {
    String body = "{\"workers\": 1}";
    assertThat(sendHttp(null, "/status", null).statusCode()).isEqualTo(401);
    assertThat(sendHttp(null, "/scale", body).statusCode()).isEqualTo(401);
    assertThat(sendHttp("producer", "/status", null).statusCode()).isEqualTo(403);
    assertThat(sendHttp("monitor", "/status", null).statusCode()).isEqualTo(200);
    for (String path : List.of("/scale", "/resume", "/accept-loss")) {
      assertThat(sendHttp("monitor", path, body).statusCode()).isEqualTo(403);
    }
    assertThat(sendHttp("admin", "/scale", body).statusCode()).isEqualTo(200);
  }

  @Test
  void letsOnlyAnAdministratorReadOrReplaceThePipeline() throws Exception {
    assertThat(sendHttp("monitor", "/deployment", null).statusCode()).isEqualTo(403);
    assertThat(sendHttp("monitor", "/deployment/content/0/0", null).statusCode()).isEqualTo(403);
    assertThat(sendHttp("admin", "/deployment/content/0/0", null).statusCode()).isEqualTo(400);
    assertThat(sendHttp("admin", "/deployment", null).statusCode()).isEqualTo(200);
    for (String path : List.of("/deployment", "/deployment/parts", "/deployment/content")) {
      assertThat(sendHttp(null, path, "{}").statusCode()).isEqualTo(401);
      assertThat(sendHttp("producer", path, "{}").statusCode()).isEqualTo(403);
      assertThat(sendHttp("monitor", path, "{}").statusCode()).isEqualTo(403);
      assertThat(sendHttp("admin", path, "{}").statusCode()).isEqualTo(415);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /, monitor",
    "GET, /dashboard/index.html, monitor",
    "GET, /overview, monitor",
    "GET, /history, monitor",
    "GET, /metrics, monitor",
    "GET, /capacity/1, monitor",
    "GET, /topics, monitor",
    "GET, /state, consumer",
    "POST, /reads/rejects, consumer",
    "POST, /producers, producer",
    "POST, /topics/telemetry, producer",
    "POST, /connector-changes/alerts-to-out, admin",
    "POST, /topic-settings/rejects, admin",
    "POST, /retired-sources/telemetry, admin",
    "POST, /idle-inputs, admin",
    "POST, /replays, admin",
    "POST, /drain, admin",
    "POST, /profile, admin",
    "GET, /dead-letter-examples, consumer",
    "GET, /output-errors, consumer",
    "GET, /backup/cluster, admin",
    "POST, /backup/steps, admin"
  })
  void servesARouteOnlyWithItsRight(String method, String path, String allowedUser)
      throws Exception {
    String body = method.equals("POST") ? "{}" : null;

    assertThat(sendHttp(null, path, body).statusCode()).isEqualTo(401);
    for (String user : List.of("monitor", "consumer", "producer")) {
      if (!user.equals(allowedUser)) {
        assertThat(sendHttp(user, path, body).statusCode()).as(user).isEqualTo(403);
      }
    }
    assertThat(sendHttp(allowedUser, path, body).statusCode()).isNotIn(401, 403, 404);
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "EBB_CHROMIUM", matches = ".+")
  void showsTheDashboardOnlyToAMonitor() throws Exception {
    String page =
        await()
            .atMost(TIMEOUT)
            .until(() -> renderDashboard("monitor"), each -> !each.contains(NO_LEADER));
    assertThat(page)
        .contains("<title>fleet · Ebb</title>", "node-1", "of static provisioning")
        .doesNotContain("No current data");
    assertThat(renderDashboard("producer"))
        .contains("lacks the monitor right")
        .doesNotContain("node-1");
  }

  @Test
  void showsHotKeysOnlyWithTheRightToReadState() throws Exception {
    String position =
        "{\"truck\":1234567,\"seq\":1,\"ts\":1,\"lat\":0,\"lon\":0,\"speed\":0,\"waypoint\":0}";
    try (var producer =
            new KafkaProducer<>(
                readSettings(credentials, "producer"),
                new StringSerializer(),
                new StringSerializer());
        var sender = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          sender.scheduleWithFixedDelay(
              () -> producer.send(new ProducerRecord<>("telemetry", "1234567", position)),
              0,
              100,
              TimeUnit.MILLISECONDS);
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                // An AssertionError ends this wait, so no leak can pass.
                String status = sendHttp("monitor", "/status", null).body();
                String overview = sendHttp("monitor", "/overview", null).body();
                String metrics = sendHttp("admin", "/metrics", null).body();
                assertThat(status + overview + metrics).doesNotContain("\"1234567\"");
                return status.contains("\"key\":null")
                    && metrics.contains("ebb_hottest_key_cores")
                    && sendHttp("admin", "/status", null).body().contains("\"key\":\"1234567\"");
              });
    }
  }

  @Test
  void listsTheRoutesOnlyToAUser() throws Exception {
    assertThat(sendHttp(null, "/unknown", null).statusCode()).isEqualTo(401);
    assertThat(sendHttp("producer", "/unknown", null).statusCode()).isEqualTo(404);
  }

  @Test
  void refusesTls12OnTheHttpPort() throws Exception {
    SSLContext context = Tls.loadClientContext(credentials.resolve("admin"));
    int port = cluster.getAdminUri().getPort();
    try (var socket = (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", port)) {
      socket.setEnabledProtocols(new String[] {"TLSv1.2"});
      assertThatThrownBy(socket::startHandshake).isInstanceOf(IOException.class);
    }
  }

  @Test
  void showsOneTopicToAMonitor() throws Exception {
    String url = "--url=" + cluster.getAdminUri();
    String monitor = "--credentials=" + credentials.resolve("monitor");
    Result result = runEbb("topics", "rejects", url, monitor);
    assertThat(result.exitCode()).as(result.output()).isZero();
    assertThat(result.output()).contains("rejects").doesNotContain("telemetry");
    assertThat(runEbb("topics", "unknown", url, monitor).exitCode()).isNotZero();
  }

  @Test
  void authenticatesTheCommandLine() throws Exception {
    String url = "--url=" + cluster.getAdminUri();
    assertThat(runEbb("status", url, "--credentials", credentials.resolve("monitor")).exitCode())
        .isZero();
    assertThat(runEbb("status", url, "--credentials", foreignCredentials.resolve("admin")).output())
        .contains("no valid token");
  }

  /**
   * Only a worker can find the fault in the properties, so that error shows that the sink has
   * started.
   */
  @ParameterizedTest
  @CsvSource({"consumer, request.timeout.ms", "producer, lacks the consume right"})
  void startsASinkWithAKafkaClientsProperties(String user, String expectedError) throws Exception {
    Path kafkaConfig =
        Files.writeString(directory.resolve("kafka.properties"), "request.timeout.ms=x");

    Result result =
        runEbb(
            "connect",
            "sink",
            "rejects",
            "--kafka=" + cluster.getBootstrapAddress(),
            "--kafka-topic=out",
            "--kafka-config",
            kafkaConfig,
            "--bootstrap",
            cluster.getBootstrapAddress(),
            "--client-config",
            credentials.resolve(user + "/java.properties"));

    assertThat(result.exitCode()).isOne();
    assertThat(result.output()).contains(expectedError);
  }

  @Test
  void refusesAnotherSecretOnTheInternalPorts() throws Exception {
    NodeCredentials foreign = NodeCredentials.load(foreignCredentials.resolve("node"));
    NodeCredentials own = NodeCredentials.load(credentials.resolve("node"));
    // Node 1 is running, so this changes nothing.
    var start = new ProvisioningMessage.StartWorker(new NodeId(1));
    Address supervisor = findAddress("--supervisor=");
    assertThat(isAnswered(own, supervisor, ProvisioningMessage.PROTOCOL, start)).isTrue();
    assertThat(isAnswered(foreign, supervisor, ProvisioningMessage.PROTOCOL, start)).isFalse();

    // Only the leader answers. Raft, the log and the handoffs use the same port.
    String status = sendHttp("monitor", "/status", null).body();
    int leaderId = JsonMapper.shared().readTree(status).get("leader_id").asInt();
    Address node = findAddress("--coordinators=" + leaderId + "=");
    var query = new ControlMessage.Subscribe(null, null);
    assertThat(isAnswered(own, node, ControlMessage.PROTOCOL, query)).isTrue();
    assertThat(isAnswered(foreign, node, ControlMessage.PROTOCOL, query)).isFalse();
  }

  private static <M> boolean isAnswered(
      NodeCredentials nodeCredentials, Address target, Protocol<M> protocol, M request)
      throws Exception {
    var isAnswered = new CompletableFuture<Boolean>();
    var receiver =
        new Receiver<M>() {
          @Override
          public void onMessage(Connection<M> connection, M message) {
            isAnswered.complete(true);
          }

          @Override
          public void onClose(Connection<M> connection) {
            isAnswered.complete(false);
          }
        };
    try (var loop = new NettyEventLoop("client", isAnswered::completeExceptionally);
        var network =
            new NettyNetwork(loop, new Address("127.0.0.1", 0), "127.0.0.1", nodeCredentials)) {
      loop.execute(() -> network.connect(target, protocol, loop, receiver).send(request));
      return isAnswered.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  /** The browser answers the server's challenge from the URL, as it would from its prompt. */
  private static String renderDashboard(String user) throws Exception {
    Certificate certificate;
    try (InputStream input = Files.newInputStream(credentials.resolve("node/tls.crt"))) {
      certificate = CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
    byte[] keyHash =
        MessageDigest.getInstance("SHA-256").digest(certificate.getPublicKey().getEncoded());
    String token = Secrets.readSecret(credentials.resolve(user).resolve("token"));
    return Browser.renderPage(
        directory,
        "https://" + user + ":" + token + "@" + cluster.getAdminUri().getAuthority(),
        "--ignore-certificate-errors-spki-list=" + Base64.getEncoder().encodeToString(keyHash));
  }

  private static Stream<String> listNodeArguments() {
    return ProcessHandle.current().descendants().flatMap(SecurityIT::readArguments);
  }

  /** {@link ProcessHandle.Info} has no arguments if the command line exceeds 4,096 bytes. */
  private static Stream<String> readArguments(ProcessHandle process) {
    try {
      return Arrays.stream(
          Files.readString(Path.of("/proc/" + process.pid(), "cmdline")).split("\0"));
    } catch (IOException e) {
      return Stream.empty(); // The process has ended.
    }
  }

  private static Address findAddress(String optionPrefix) {
    return listNodeArguments()
        .filter(argument -> argument.startsWith(optionPrefix))
        .map(argument -> Address.parse(argument.substring(optionPrefix.length())))
        .findFirst()
        .orElseThrow();
  }

  private static Map<String, Object> readSettings(Path root, String user) {
    Map<String, Object> settings = new Credentials(root.resolve(user)).readKafkaSettings();
    settings.put("bootstrap.servers", cluster.getBootstrapAddress());
    return settings;
  }

  private static void sendRecord(Map<String, Object> settings) throws Exception {
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>("telemetry", "1", "invalid")).get();
    }
  }

  private static KafkaConsumer<String, String> createRejectsConsumer(String user) {
    var consumer =
        new KafkaConsumer<>(
            readSettings(credentials, user), new StringDeserializer(), new StringDeserializer());
    consumer.assign(
        consumer.partitionsFor("rejects").stream()
            .map(info -> new TopicPartition(info.topic(), info.partition()))
            .toList());
    consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
    return consumer;
  }

  private static void commitOffset(String user, String groupId) {
    try (var consumer = createGroupConsumer(user, groupId)) {
      consumer.commitSync(Map.of(new TopicPartition("rejects", 0), new OffsetAndMetadata(0)));
    }
  }

  private static KafkaConsumer<String, String> createGroupConsumer(String user, String groupId) {
    Map<String, Object> settings = readSettings(credentials, user);
    settings.putAll(Map.of("group.id", groupId, "enable.auto.commit", false));
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }

  /** Sends a POST, or a GET if {@code body} is null. A null {@code user} sends no token. */
  private static HttpResponse<String> sendHttp(
      @Nullable String user, String path, @Nullable String body) throws Exception {
    var request = HttpRequest.newBuilder(cluster.getAdminUri().resolve(path));
    if (user != null) {
      request.header(
          "Authorization",
          UserCredentials.load(credentials.resolve(user)).getAuthorizationHeader());
    }
    if (body != null) {
      request
          .header("Content-Type", "application/json")
          .POST(HttpRequest.BodyPublishers.ofString(body));
    }
    SSLContext tlsContext = Tls.loadClientContext(credentials.resolve("admin"));
    try (var client = HttpClient.newBuilder().sslContext(tlsContext).build()) {
      return await()
          .atMost(TIMEOUT)
          .pollDelay(Duration.ZERO)
          .until(
              () -> client.send(request.build(), HttpResponse.BodyHandlers.ofString()),
              response -> response.statusCode() != 503 || !response.body().contains(NO_LEADER));
    }
  }

  private static Result runEbb(Object... arguments) throws Exception {
    List<String> command =
        Stream.concat(Stream.of(LAUNCHER), Arrays.stream(arguments).map(Object::toString)).toList();
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    var output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new Result(process.waitFor(), output);
  }
}
