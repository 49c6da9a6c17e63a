package dev.ebb.cli.admin;

import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.HttpStatusException;
import dev.ebb.cli.client.RequestRetrier;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cli.options.CodeOptions;
import dev.ebb.cli.sql.SqlDeployments;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.deploy.PipelineSource;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.Change.Severity;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ebb deploy}. */
@Command(
    name = "deploy",
    description = "Roll a new jar, new parameters or a new script through a running cluster.")
public final class DeployCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Mixin private CodeOptions codeOptions = new CodeOptions();

  @Option(names = "--dry-run", description = "Only check the new version, and list its changes.")
  private boolean isDryRun;

  @Option(
      names = "--allow-loss",
      description =
          "Accept changes after which some state or records cannot be read, such as a removed keyed"
              + " stage.")
  private boolean isLossAllowed;

  @Option(
      names = "--allow-key-change",
      description = "Accept that records get other keys. Existing state stays under its old keys.")
  private boolean mayChangeKeys;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "The longest wait. Default: 5m.")
  private Duration timeout = Duration.ofMinutes(5);

  @Mixin private UrlOption urlOption = new UrlOption();

  private final RequestRetrier retrier = new RequestRetrier();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (AdminClient client = urlOption.createClient()) {
      Deployment current = fetchDeployment(client);
      PipelineSource.Draft draft = codeOptions.draftNextVersion(current, client::downloadContent);

      Deployment next = draft.deployment();
      mayChangeKeys |= SqlDeployments.isEdit(current, next);
      List<Change> changes = draft.changes();
      refuseChanges(
          changes,
          Severity.INCOMPATIBLE,
          "the new version is incompatible with version " + current.getVersion());
      if (!isLossAllowed) {
        refuseChanges(
            changes,
            Severity.LOSSY,
            "the new version cannot read all existing data, and needs --allow-loss");
      }
      if (!mayChangeKeys) {
        refuseChanges(
            changes,
            Severity.REKEYING,
            "the new version changes keys, and needs --allow-key-change");
      }
      printChanges(current, next, changes);
      if (isDryRun) {
        System.out.println("nothing is deployed, because of --dry-run");
        return 0;
      }
      deployDraft(client, draft);
    }
    return 0;
  }

  private Deployment fetchDeployment(AdminClient client) throws IOException, InterruptedException {
    return retrier.sendWithRetries(
        System.nanoTime() + timeout.toNanos(), _ -> client.getDeployment());
  }

  private void deployDraft(AdminClient client, PipelineSource.Draft draft)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    ClusterStatus before = proposeDraft(client, draft, deadlineNanos);
    long deadLetters = waitUntilDeployed(client, draft.deployment(), deadlineNanos).deadLetters();
    System.out.println("all tasks run version " + draft.deployment().getVersion());
    if (deadLetters > before.deadLetters()) {
      // A task that was not running may not have reported its count.
      boolean hadAllCounts = before.tasks().running() == before.tasks().total();
      System.out.printf(
          "%,d records %s; 'ebb consume dead-letters --from-beginning --json' shows the errors%n",
          hadAllCounts ? deadLetters - before.deadLetters() : deadLetters,
          hadAllCounts ? "failed during the deploy" : "have failed in all versions");
    }
  }

  /** Retries through elections and restarts, and returns the status before the first proposal. */
  private ClusterStatus proposeDraft(
      AdminClient client, PipelineSource.Draft draft, long deadlineNanos)
      throws IOException, InterruptedException {
    for (byte[] content : draft.contents()) {
      retrier.submitWithRetries(deadlineNanos, _ -> client.uploadContent(content));
    }
    ClusterStatus before = retrier.sendWithRetries(deadlineNanos, _ -> client.getStatus());
    retrier.submitWithRetries(
        deadlineNanos,
        isRetry -> {
          try {
            client.proposeDeployment(draft.deployment(), mayChangeKeys);
          } catch (HttpStatusException refusal) {
            // An attempt whose answer was lost may have made the version current.
            if (!isRetry || !client.getDeployment().equals(draft.deployment())) {
              throw refusal;
            }
          }
        });
    return before;
  }

  private static void refuseChanges(List<Change> changes, Severity severity, String summary) {
    String reasons =
        changes.stream()
            .filter(change -> change.severity() == severity)
            .map(change -> "\n  " + change.description())
            .collect(Collectors.joining());
    if (!reasons.isEmpty()) {
      throw new ConfigurationException(summary + ":" + reasons);
    }
  }

  /** Omits the values of parameters, which may be secrets. */
  private static void printChanges(Deployment current, Deployment next, List<Change> changes) {
    System.out.printf("version %d of pipeline '%s':%n", next.getVersion(), next.pipelineName());
    System.out.println(
        current.jarHash().equals(next.jarHash())
            ? "  the jar is unchanged"
            : "  the jar is changed");
    var names = new TreeSet<>(current.parameters().keySet());
    names.addAll(next.parameters().keySet());
    for (String name : names) {
      String before = current.fileHashes().getOrDefault(name, current.parameters().get(name));
      String after = next.fileHashes().getOrDefault(name, next.parameters().get(name));
      if (!Objects.equals(before, after)) {
        System.out.printf(
            "  parameter '%s' is %s%n",
            name, before == null ? "added" : after == null ? "removed" : "changed");
      }
    }
    changes.forEach(change -> System.out.println("  " + change.description()));
  }

  private ClusterStatus waitUntilDeployed(AdminClient client, Deployment next, long deadlineNanos)
      throws IOException, InterruptedException {
    String printedProgress = "";
    while (true) {
      String waits;
      try {
        ClusterStatus status = client.getStatus();
        if (isDeployed(client, status.pipeline(), next)) {
          return status;
        }
        String progress = StatusCommand.describeProgress(status);
        if (!progress.equals(printedProgress)) {
          System.out.println(progress);
          printedProgress = progress;
        }
        waits = String.join("; ", status.waits());
      } catch (DeployFailedException failure) {
        throw failure;
      } catch (IOException failure) {
        waits = failure.getMessage(); // A deploy outlasts an election, and a restart of this node.
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException("the deploy is incomplete after --timeout, and continues; " + waits);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static boolean isDeployed(
      AdminClient client, ClusterStatus.Pipeline pipeline, Deployment next)
      throws IOException, InterruptedException {
    boolean isInProgress =
        pipeline.version() < next.getVersion()
            ? pipeline.isLoading()
            : pipeline.version() == next.getVersion() && pipeline.outdatedTasks() > 0;
    if (!isInProgress && !client.getDeployment().equals(next)) {
      throw new DeployFailedException(
          Objects.requireNonNullElse(pipeline.failure(), "another deploy has replaced this one")
              + "; the cluster runs version "
              + pipeline.version());
    }
    return !isInProgress;
  }

  private static final class DeployFailedException extends IOException {
    DeployFailedException(String message) {
      super(message);
    }
  }
}
