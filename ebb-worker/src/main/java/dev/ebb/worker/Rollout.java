package dev.ebb.worker;

import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Candidate;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.deploy.LoadedPipeline;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.graph.Speculation;
import dev.ebb.worker.context.PipelineContext;
import dev.ebb.worker.context.WorkerResources;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.speculation.KeyComparison;
import dev.ebb.worker.speculation.TrialRun;
import dev.ebb.worker.speculation.WarmUp;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's part in a deploy. It loads, checks and warms up the candidate, and once that is
 * current, upgrades its tasks one by one.
 */
final class Rollout implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Rollout.class);
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(1);
  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(10);

  /** A worker with more tasks than this upgrades several in each step. */
  private static final int MAX_STEP_COUNT = 20;

  private final WorkerResources resources;
  private final PipelineContext pipeline;
  private final EventLoop loop;
  private final ControlPlane control;
  private final PipelineVersions versions;
  private final TaskTable table;
  private final Runnable onVersionChanged;
  private final Runnable closeWorker;
  private final Supplier<Duration> longestCall;
  private final Cancellable steps;
  private @Nullable Candidate candidate;

  Rollout(
      WorkerServices worker,
      TaskTable table,
      Runnable onVersionChanged,
      Runnable closeWorker,
      Supplier<Duration> longestCall) {
    this.longestCall = longestCall;
    this.closeWorker = closeWorker;
    this.table = table;
    this.onVersionChanged = onVersionChanged;
    loop = worker.loop();
    control = worker.control();
    resources = worker.resources();
    pipeline = worker.pipeline();
    versions = pipeline.versions();
    steps = new AlignedTimer(loop, STEP_INTERVAL, this::runStep);
  }

  /** Adopts the deployment and the candidate that the coordinators have announced. */
  void followDeployment() {
    if (versions.advanceTo(control.getDeployment())) {
      LOG.info("Upgrading to version {} of the pipeline", versions.getLayout().version());
      table.listTasks().forEach(Task::adoptLayout);
    }
    // After a recovery of the metadata, the versions can be ahead of the first deployment
    // announced.
    onVersionChanged.run();
    if (!Objects.equals(candidate, control.getCandidate())) {
      candidate = control.getCandidate();
      if (candidate == null) {
        versions.releaseCandidate();
      } else {
        loadCandidate(candidate);
      }
    }
  }

  @Override
  public void close() {
    steps.cancel();
    candidate = null;
    versions.releaseCandidate();
  }

  private void loadCandidate(Candidate next) {
    loop.whenComplete(
        versions.loadCandidate(next.deployment()),
        loaded -> compareKeys(next, loaded),
        failure -> reportLoad(next, describeFailure(next, failure)));
  }

  private void compareKeys(Candidate next, LoadedPipeline loaded) {
    awaitTrial(
        next,
        next.mayChangeKeys()
            ? CompletableFuture.completedFuture(Optional.<KeyComparison.Mismatch>empty())
            : KeyComparison.findMismatch(
                resources,
                pipeline,
                table::listTasks,
                loaded,
                longestCall.get(),
                () -> isReplaced(next)),
        mismatch ->
            mismatch.ifPresentOrElse(
                found -> reportMismatch(next, found), () -> warmUpCandidate(next, loaded)));
  }

  private void warmUpCandidate(Candidate next, LoadedPipeline loaded) {
    long deadlineNanos = loop.getNanoTime() + WARM_UP_TIMEOUT.toNanos();
    BooleanSupplier isCancelled = () -> isReplaced(next) || loop.getNanoTime() - deadlineNanos >= 0;
    if (!isCancelled.getAsBoolean()) {
      awaitTrial(
          next,
          WarmUp.runCandidate(resources, pipeline, table.listTasks(), loaded, isCancelled),
          _ -> reportLoad(next, null));
    }
  }

  /**
   * A worker stops at once, and joins again, if the trial may have corrupted its stores or the code
   * that its tasks run.
   */
  private <T extends @Nullable Object> void awaitTrial(
      Candidate next, CompletableFuture<T> trial, Consumer<T> onSuccess) {
    var _ =
        trial.whenComplete(
            (_, failure) -> {
              if (failure != null && TrialRun.hasCorruptedWorker(failure)) {
                closeWorker.run();
              } else if (failure != null && versions.discardAbandonedCode()) {
                closeWorker.run();
                fenceWorker();
              }
            });
    loop.whenComplete(
        trial,
        onSuccess,
        failure -> {
          if (failure instanceof Speculation.AbandonedError && isReplaced(next)) {
            return; // The next incarnation compares the keys again.
          }
          CompletableFuture<Outcome> report = submitLoad(next, describeFailure(next, failure));
          if (TrialRun.hasCorruptedWorker(failure)) {
            loop.whenSucceeded(report, _ -> fenceWorker());
          }
        });
  }

  private void fenceWorker() {
    var _ =
        control.submit(
            new Command.SetStatus(control.getSelf().getIncarnation(), Member.Status.FENCED));
  }

  private boolean isReplaced(Candidate next) {
    return candidate == null || candidate.id() != next.id();
  }

  /** The keys are users' data, so they stay out of the status. */
  private void reportMismatch(Candidate refused, KeyComparison.Mismatch mismatch) {
    int version = refused.deployment().getVersion();
    LOG.warn("Refusing version {} of the pipeline: {}", version, mismatch);
    reportLoad(
        refused,
        ("refuses version %d without --allow-key-change: the keyBy after %s gives a recent record"
                + " another key, which the node's log shows")
            .formatted(version, mismatch.linkName()));
  }

  private static String describeFailure(Candidate failed, Throwable thrown) {
    int version = failed.deployment().getVersion();
    if (thrown instanceof Speculation.AbandonedError) {
      return ("refuses version %d: a recent record exceeded the record timeout or filled the heap;"
              + " if that is only because the record was repeated, use --allow-key-change")
          .formatted(version);
    }
    // A user's exception may quote a whole file, and the report must fit in a Raft entry.
    Throwable failure = UserCode.copyFailure(thrown);
    LOG.warn("Cannot load version {} of the pipeline", version, failure);
    return "cannot load version %d: %s".formatted(version, failure);
  }

  private void reportLoad(Candidate loaded, @Nullable String error) {
    var _ = submitLoad(loaded, error);
  }

  private CompletableFuture<Outcome> submitLoad(Candidate loaded, @Nullable String error) {
    return control.submit(
        new Command.RecordLoad(loaded.id(), control.getSelf().getIncarnation(), error));
  }

  private void runStep() {
    int version = versions.getLayout().version();
    List<Task> tasks = table.listTasks();
    tasks.stream()
        .filter(task -> task.getExecutor().getVersion() < version)
        .limit(Math.ceilDiv(tasks.size(), MAX_STEP_COUNT))
        .forEach(task -> task.getTurns().upgradeVersion());
    versions.releaseVersionsBefore(
        tasks.stream()
            .mapToInt(task -> task.getExecutor().getBinding().getVersion())
            .reduce(version, Math::min));
  }
}
