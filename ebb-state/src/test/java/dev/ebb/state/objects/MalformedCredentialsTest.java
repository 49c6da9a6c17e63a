package dev.ebb.state.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.ProcessCredentialsProvider;

class MalformedCredentialsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          printf %s '{"Version":1,"AccessKeyId":"a","SecretAccessKey":Hidden}' | JsonParseException
          printf %s '{"Version":1,"AccessKeyId":"a","SecretAccessKey":"b","SessionToken":"Hidden\\nb"}' | session token
          printf %s '{"Version":1,"AccessKeyId":"a\\nHidden","SecretAccessKey":"b"}' | access key id
          printf %s '{"Version":1,"AccessKeyId":"a","SecretAccessKey":"b","Expiration":"Hidden"}' | DateTimeParseException
          printf %s '{"Version":"Hidden"}' | version
          echo Hidden >&2; exit 7 | (7)
          """)
  void describesTheFailureWithoutQuotingTheCredentials(String command, String expectedText)
      throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.start();
    try (var provider =
        ProcessCredentialsProvider.builder().command(List.of("sh", "-c", command)).build()) {
      URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());

      Throwable failure =
          catchThrowable(
              () -> S3ObjectStore.open(URI.create("s3://bucket"), endpoint, "us-east-1", provider));

      var stackTrace = new StringWriter();
      failure.printStackTrace(new PrintWriter(stackTrace));
      assertThat(stackTrace.toString()).doesNotContain("Hidden");
      assertThat(failure).isInstanceOf(IOException.class).hasMessageContaining(expectedText);
    } finally {
      server.stop(0);
    }
  }
}
