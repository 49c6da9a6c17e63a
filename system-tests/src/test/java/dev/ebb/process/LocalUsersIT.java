package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a cluster without credentials shows to the machine's other users. */
class LocalUsersIT {
  private static final int ROOT_USER_ID = 0;
  private static final int OTHER_USER_ID = 65534;
  private static final String SECRET = "secret-parameter";
  private static final String SOURCE =
      """
      import dev.ebb.api.*;

      public class Demo implements PipelineDefinition {
        public String getName() { return "demo"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          String token = parameters.getString("token").orElseThrow();
          pipeline.readFrom("in").sinkTo("out", _ -> Format.TEXT.toMessage(token));
        }
      }
      """;

  @TempDir private static Path directory;
  private static EbbProcesses ebb;

  @BeforeAll
  static void startCluster() throws IOException {
    PipelineJars.buildJar(directory.resolve("demo"), "Demo", SOURCE);
    Path config = Files.writeString(directory.resolve("ebb.yaml"), "param:\n  token: " + SECRET);
    ebb = new EbbProcesses(directory);
    ebb.startCluster(
        1, "--pipeline=demo", "--jar=" + directory.resolve("demo.jar"), "--config=" + config);
  }

  @AfterAll
  static void stopCluster() {
    ebb.stopProcesses();
  }

  @Test
  void showsNoParameterInACommandLine() throws IOException {
    var commandLines = new ArrayList<String>();
    for (ProcessHandle process : ProcessHandle.current().descendants().toList()) {
      // ProcessHandle.Info truncates a command line to one page.
      commandLines.add(Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")));
    }

    assertThat(commandLines)
        .anyMatch(line -> line.contains("--id=1"))
        .noneMatch(line -> line.contains(SECRET));
    assertThat(Files.getPosixFilePermissions(directory.resolve("data-1/node-arguments")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @ParameterizedTest
  @CsvSource({"/status, 403", "/topics, 403", "/metrics, 403", "/health, 200"})
  void servesOnlyHttpProbesToAnotherUser(String path, int expectedStatus) throws IOException {
    int port = URI.create(ebb.getUrlOption().substring("--url=".length())).getPort();
    String request = "GET " + path + " HTTP/1.0\r\n\r\n";

    assertThat(sendRequest(ROOT_USER_ID, port, request)).isEqualTo("HTTP/1.1 200");
    assertThat(sendRequest(OTHER_USER_ID, port, request)).isEqualTo("HTTP/1.1 " + expectedStatus);
  }

  @Test
  void answersNoKafkaRequestOfAnotherUser() throws IOException {
    int port = URI.create("kafka://" + ebb.getBootstrapAddress()).getPort();
    String apiVersionsRequest = "\\0\\0\\0\\x0a\\0\\x12" + "\\0".repeat(8);

    assertThat(sendRequest(ROOT_USER_ID, port, apiVersionsRequest)).isNotEmpty();
    assertThat(sendRequest(OTHER_USER_ID, port, apiVersionsRequest)).isEmpty();
  }

  /** Returns the start of the response. {@code request} is a format of printf. */
  private static String sendRequest(int userId, int port, String request) throws IOException {
    assumeThat(System.getProperty("user.name")).isEqualTo("root");
    String script =
        "exec 3<>/dev/tcp/127.0.0.1/" + port + " && printf \"$0\" >&3 && head -c 12 <&3";
    Process client =
        new ProcessBuilder("setpriv", "--reuid=" + userId, "bash", "-c", script, request).start();
    return new String(client.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
  }
}
