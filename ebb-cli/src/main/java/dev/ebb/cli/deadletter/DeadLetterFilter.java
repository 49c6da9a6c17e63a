package dev.ebb.cli.deadletter;

import dev.ebb.admin.topics.ReadRoute;
import dev.ebb.api.Pipeline;
import dev.ebb.cli.client.PageReader;
import dev.ebb.cli.client.RetryingClient;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose dead letters. A dead letter must match all that are given. */
final class DeadLetterFilter {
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
    var reader = new PageReader(client, Pipeline.DEAD_LETTER_TOPIC, /* isFromBeginning= */ true);
    ReadRoute.ReadResponse page;
    do {
      page = reader.readPage();
      page.records().stream()
          .map(record -> new DeadLetter(record.partition(), record.offset(), record.toMessage()))
          .filter(this::isChosen)
          .forEach(consumer);
    } while (!page.atEnd());
  }

  private boolean isChosen(DeadLetter deadLetter) {
    return (ids.isEmpty() || ids.contains(deadLetter.getId()))
        && (stage == null || stage.equals(deadLetter.getHeader("stage")))
        && deadLetter.getHeader("error").contains(errorText);
  }
}
