package dev.ebb.cli.deadletter;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.topics.ReadRoute;
import dev.ebb.api.Pipeline;
import dev.ebb.cli.client.RetryingClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose dead letters. A dead letter must match all that are given. */
final class DeadLetterFilter {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  @Option(names = "--id", split = ",", paramLabel = "ID", description = "Only these, as 3:17.")
  private Set<String> ids = new HashSet<>();

  @Option(names = "--stage", paramLabel = "STAGE", description = "Only those of this stage.")
  private @Nullable String stage;

  @Option(
      names = "--error",
      paramLabel = "TEXT",
      description = "Only those whose error contains this.")
  private String errorText = "";

  boolean isEmpty() {
    return ids.isEmpty() && stage == null && errorText.isEmpty();
  }

  /** Passes the chosen dead letters to {@code consumer}, those of each partition in order. */
  void readDeadLetters(RetryingClient client, Consumer<DeadLetter> consumer)
      throws IOException, InterruptedException {
    var request = new ReadRoute.ReadRequest(null, true);
    ReadRoute.ReadResponse page;
    do {
      page =
          Json.MAPPER.treeToValue(
              client.postJson("/reads/" + Pipeline.DEAD_LETTER_TOPIC, request),
              ReadRoute.ReadResponse.class);
      page.records().stream()
          .map(record -> new DeadLetter(record.partition(), record.offset(), record.toMessage()))
          .filter(this::isChosen)
          .forEach(consumer);
      request = new ReadRoute.ReadRequest(new ArrayList<>(page.offsets()), null);
      if (!page.atEnd() && page.records().isEmpty()) {
        Thread.sleep(RETRY_DELAY);
      }
    } while (!page.atEnd());
  }

  private boolean isChosen(DeadLetter deadLetter) {
    return (ids.isEmpty() || ids.contains(deadLetter.getId()))
        && (stage == null || stage.equals(deadLetter.getHeader("stage")))
        && deadLetter.getHeader("error").contains(errorText);
  }
}
