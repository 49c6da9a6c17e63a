package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Restarts a cluster after faults in which its object store only seems to accept checkpoints. */
class ObjectStoreIT {
  private static final int KEY_COUNT = 20;

  @TempDir private Path directory;
  private EbbProcesses ebb;
  private Path jar;
  private final List<String> expectedLines = new ArrayList<>();

  @BeforeEach
  void createProcesses() throws IOException {
    ebb = new EbbProcesses(directory);
    jar = ebb.writePipelineJar(CountingPipeline.class);
  }

  @AfterEach
  void stopProcesses() {
    ebb.stopProcesses();
  }

  @Test
  void writesNoCheckpointIntoAnEmptyMountPoint() throws Exception {
    Path fileSystem = Files.createDirectory(directory.resolve("file-system"));
    Path mountPoint = Files.createDirectory(directory.resolve("mount-point"));
    linkStore(fileSystem);
    startCluster("--store=" + directory.resolve("store"));

    linkStore(mountPoint);
    sendRound();
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .failFast(() -> assertThat(mountPoint).isEmptyDirectory())
        .untilAsserted(
            () ->
                assertThat(directory.resolve("data-0/logs/node-1.log"))
                    .content()
                    .contains("not mounted"));
    linkStore(fileSystem);
    ebb.stopProcesses();

    startCluster("--store=" + directory.resolve("store"));
    sendRound();
  }

  @ParameterizedTest
  @EnumSource
  void commitsNoFailedUpload(FaultyS3Server.Fault fault) throws Exception {
    try (var server = new FaultyS3Server()) {
      String[] options = {
        "--store=s3://bucket",
        "--s3-endpoint=" + server.getEndpoint(),
        """
        --s3-credentials-command=echo '{"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "b"}'\
        """
      };
      startCluster(options);
      sendRound();
      server.setFault(fault);
      sendRound();
      await().atMost(EbbProcesses.TIMEOUT).until(() -> server.getFaultCount() >= 4);
      ebb.stopProcesses();
      server.setFault(null);

      startCluster(options);
      sendRound();
    }
  }

  @Test
  void usesTheRoleAndRegionOfItsPod() throws Exception {
    byte[] answer =
        """
        <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
        <AccessKeyId>key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
        <SessionToken>session</SessionToken><Expiration>2200-01-01T00:00:00Z</Expiration>
        </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
        """
            .getBytes(StandardCharsets.UTF_8);
    HttpServer tokenService =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(200, answer.length);
                exchange.getResponseBody().write(answer);
              }
            });
    tokenService.start();
    ebb.setVariable("AWS_REGION", "eu-north-1");
    ebb.setVariable("AWS_ROLE_ARN", "arn:aws:iam::123456789012:role/ebb");
    ebb.setVariable(
        "AWS_WEB_IDENTITY_TOKEN_FILE",
        Files.writeString(directory.resolve("token"), "pod-token").toString());
    try (var server = new FaultyS3Server()) {
      startCluster(
          "--store=s3://bucket",
          "--s3-endpoint=" + server.getEndpoint(),
          "--s3-pod-role",
          "--sts-endpoint=http://127.0.0.1:" + tokenService.getAddress().getPort());
      sendRound();
      assertThat(server.getLastAuthorization()).contains("Credential=key/", "/eu-north-1/s3/");
    } finally {
      tokenService.stop(0);
    }
  }

  @Test
  void workerWaitsAtItsStartUntilTheStoreIsMounted() throws Exception {
    startCluster();
    linkStore(Files.createDirectory(directory.resolve("mount-point")));

    Path outputFile =
        ebb.startEbb(
            List.of(
                "node",
                "--id=9",
                "--data=node",
                "--store=store",
                "--memory=64m",
                "--port=0",
                "--http-port=0",
                "--internal-port=0",
                "--coordinators=" + ebb.listCoordinators()));
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .untilAsserted(() -> assertThat(outputFile).content().contains("not mounted"));
    linkStore(directory.resolve("data-0/store"));

    await()
        .atMost(EbbProcesses.TIMEOUT)
        .untilAsserted(() -> assertThat(outputFile).content().contains("joined at"));
  }

  /** Replaces a symbolic link, which needs no privileges and has the effect of a mount. */
  private void linkStore(Path target) throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link"), target);
    Files.move(link, directory.resolve("store"), StandardCopyOption.ATOMIC_MOVE);
  }

  private void startCluster(String... storeOptions) throws IOException {
    var options = new ArrayList<>(List.of("--pipeline=counting", "--jar=" + jar, "--shards=2"));
    options.addAll(List.of(storeOptions));
    ebb.startCluster(0, options.toArray(String[]::new));
  }

  /** Sends one line per key, and verifies all outputs so far. */
  private void sendRound() throws Exception {
    int round = expectedLines.size() / KEY_COUNT;
    List<String> lines = IntStream.range(0, KEY_COUNT).mapToObj("[%d, 0]"::formatted).toList();
    Files.write(directory.resolve("lines.jsonl"), lines);
    ebb.runEbb("produce", "lines", "lines.jsonl", ebb.getUrlOption());
    lines.forEach(line -> expectedLines.add(line + " " + round + " " + round));
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(ebb.readLines("counted", "group-" + System.nanoTime(), _ -> true))
                    .containsExactlyInAnyOrderElementsOf(expectedLines));
  }
}
