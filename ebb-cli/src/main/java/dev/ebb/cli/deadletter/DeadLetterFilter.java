package dev.ebb.cli.deadletter;

import dev.ebb.admin.topics.DeadLetter;
import dev.ebb.cluster.system.ConfigurationException;
import java.util.HashSet;
import java.util.Set;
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

  /** Keeps a command without options from changing all dead letters. */
  void requireChoice(boolean isAll) {
    if (!isAll && ids.isEmpty() && stage == null && errorText.isEmpty()) {
      throw new ConfigurationException("choose dead letters by --id, --stage, --error or --all");
    }
  }

  boolean isChosen(DeadLetter deadLetter) {
    return (ids.isEmpty() || ids.contains(deadLetter.getId()))
        && (stage == null || stage.equals(deadLetter.getHeader("stage")))
        && deadLetter.getHeader("error").contains(errorText);
  }
}
