package dev.ebb.testkit;

import dev.ebb.api.Pipeline;
import dev.ebb.cluster.metadata.ClassHistory;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.deploy.PipelineSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A {@link SingleTask} whose versions come from jars, and pass the checks of a deploy. */
final class DeployedTask implements AutoCloseable {
  private final LoadedVersions versions;
  private final SingleTask task;

  DeployedTask(Path directory, PipelineSource source) throws IOException {
    versions = new LoadedVersions(directory, source);
    task = new SingleTask(versions.getTopology(1), List.of());
  }

  /**
   * Returns "refused", or else deploys {@code source} and returns the flag that it needs, or "ok".
   */
  String deployVersion(PipelineSource source) throws IOException {
    PipelineSource.Draft draft = versions.draftVersion(source);
    String result = LoadedVersions.describeResult(draft.changes());
    if (!result.equals("refused")) {
      task.setTopology(versions.loadDraft(draft));
    }
    return result;
  }

  /** Deploys {@code source} as release 0.1.0 did, which recorded nothing about its classes. */
  void deployWithoutCatalog(PipelineSource source) throws IOException {
    PipelineSource.Draft draft = versions.draftVersion(source);
    Deployment next = draft.deployment();
    task.setTopology(
        versions.loadDraft(
            new PipelineSource.Draft(
                next.withLayout(next.layout().withClassHistory(ClassHistory.EMPTY)),
                draft.contents(),
                List.of())));
  }

  /** Returns the outputs of {@code text}, and of the timers within {@code delayMs} before it. */
  String sendText(long delayMs, String text) {
    task.getTexts("out").clear();
    task.getTexts(Pipeline.DEAD_LETTER_TOPIC).clear();
    task.advanceTime(delayMs);
    task.runBlock(text);
    return task.getTexts(Pipeline.DEAD_LETTER_TOPIC).isEmpty()
        ? String.join(";", task.getTexts("out"))
        : "dead letter";
  }

  @Override
  public void close() throws IOException {
    versions.close();
  }
}
