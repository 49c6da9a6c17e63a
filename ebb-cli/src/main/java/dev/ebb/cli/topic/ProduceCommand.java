package dev.ebb.cli.topic;

import static dev.ebb.cli.client.RetryingClient.encodeText;

import dev.ebb.admin.topics.IngressRoutes;
import dev.ebb.cli.client.HttpStatusException;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cli.client.UrlOption;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ebb produce}. */
@Command(name = "produce", description = "Write JSON lines to an input topic, exactly once.")
public final class ProduceCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "TOPIC", description = "An input topic.")
  private String topic = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "FILE",
      description = "The lines. Default: standard input.")
  private @Nullable Path file;

  @Option(
      names = "--key",
      paramLabel = "FIELD",
      description =
          "The field that holds each record's key. Without it, all lines go to one partition.")
  private @Nullable String keyField;

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (InputStream source = file == null ? System.in : new FileInputStream(file.toFile());
        var input = new ReadAheadInputStream(source, LineChunker.MAX_CHUNK_BYTES);
        var client = new RetryingClient(urlOption.createClient())) {
      System.out.println(
          "wrote " + sendLines(new LineChunker(input), client) + " records to " + topic);
    }
    return 0;
  }

  private long sendLines(LineChunker chunker, RetryingClient client)
      throws IOException, InterruptedException {
    String producer = client.postJson("/producers", Map.of()).path("producer").asString();
    String target =
        "/topics/"
            + encodeText(topic)
            + "?producer="
            + producer
            + (keyField == null ? "" : "&key=" + encodeText(keyField));
    long recordCount = 0;
    int sequence = 0;
    for (var chunk = chunker.readChunk(); chunk != null; chunk = chunker.readChunk()) {
      long startNanos = System.nanoTime();
      try {
        String numbering = "&sequence=" + sequence + "&first_line=" + chunk.firstLineNumber();
        long writtenCount =
            client
                .post(target + numbering, IngressRoutes.CONTENT_TYPE, chunk.text())
                .path("records")
                .asLong();
        recordCount += writtenCount;
        chunker.adaptSize(Duration.ofNanos(System.nanoTime() - startNanos));
        // A restored cluster takes a sequence without records for a lost request.
        sequence += writtenCount == 0 ? 0 : 1;
      } catch (IOException failure) {
        throw new IOException(
            failure.getMessage() + describeProgress(failure, chunk.firstLineNumber()), failure);
      }
    }
    return recordCount;
  }

  static String describeProgress(IOException failure, long lineNumber) {
    boolean isRejected =
        failure instanceof HttpStatusException response
            && !response.followsRetry()
            && response.getStatusCode() < HttpURLConnection.HTTP_CONFLICT;
    if (isRejected) {
      return lineNumber == 1
          ? " (nothing was stored)"
          : " (only the lines before " + lineNumber + " were stored)";
    }
    // A conflict can mean that a restored cluster lacks some of the earlier lines.
    String outcome =
        failure instanceof HttpStatusException response
                && response.getStatusCode() == HttpURLConnection.HTTP_CONFLICT
            ? "acknowledged"
            : "stored";
    return " (the lines before "
        + lineNumber
        + " were "
        + outcome
        + ", and later ones may be stored)";
  }
}
