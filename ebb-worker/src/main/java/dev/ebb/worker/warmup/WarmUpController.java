package dev.ebb.worker.warmup;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Warms up a new JVM between its allocation and its first task, with live records of the cluster.
 * Migrations wait for that, since interpreted code is slower than any saturated source. A recovery
 * ends it at once.
 */
public final class WarmUpController implements ControlPlane.Listener, AutoCloseable {
  /** After this time, the warm-up continues only until a migration arrives. */
  private static final Duration MAX_MIGRATION_DELAY = Duration.ofSeconds(9);

  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** The sampled task can delete its checkpoint while an attempt reads it. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private enum State {
    COLD,
    RUNNING,
    ENDED
  }

  private final WorkerServices worker;
  private final ControlPlane control;
  private final @Nullable WarmUpRunner runner;
  private final Cancellable server;
  private final List<Runnable> waiters = new ArrayList<>();
  private State state;
  private int attemptCount;
  private volatile boolean isActive;
  private boolean isInterruptible;
  private @Nullable SampleCollector collector;
  private Cancellable run = () -> {};

  /** {@code runner} is null if the JVM is not new. */
  public WarmUpController(WorkerServices worker, TaskTable table, @Nullable WarmUpRunner runner) {
    this.worker = worker;
    this.runner = runner;
    control = worker.control();
    state = runner == null ? State.ENDED : State.COLD;
    server =
        worker.network().listen(SampleMessage.PROTOCOL, worker.loop(), new SampleServer(table));
    control.addListener(this);
    onRoutesChanged(listRoutes());
    onMembersChanged();
  }

  public boolean isRunning() {
    return state == State.RUNNING;
  }

  /** Runs {@code action} when the worker can take a further task. */
  public void whenWarm(Runnable action) {
    waiters.add(action);
    if (!isRunning() || isInterruptible) {
      endWarmUp();
    }
  }

  private void endWarmUp() {
    state = State.ENDED;
    if (collector != null) {
      collector.cancel();
    }
    run.cancel();
    run = () -> {};
    while (!waiters.isEmpty()) {
      waiters.removeFirst().run();
    }
  }

  @Override
  public void onAllocated() {
    if (state != State.COLD) {
      return;
    }
    state = State.RUNNING;
    worker.loop().schedule(MAX_MIGRATION_DELAY, this::allowInterruption);
    worker.loop().schedule(TIMEOUT, this::endWarmUp);
    collectSample();
  }

  @Override
  public void onMembersChanged() {
    if (control.getSelf().status() == Member.Status.ACTIVE) {
      isActive = true;
      onAllocated();
    }
  }

  @Override
  public void onRoutesChanged(List<Route> routes) {
    if (state != State.ENDED
        && routes.stream().anyMatch(route -> route.owner().equals(worker.getIncarnation()))) {
      endWarmUp();
    }
  }

  @Override
  public void close() {
    server.cancel();
    waiters.clear();
    endWarmUp();
  }

  private void allowInterruption() {
    isInterruptible = true;
    if (!waiters.isEmpty()) {
      endWarmUp();
    }
  }

  private List<Route> listRoutes() {
    return control.getDeployment().listTasks().stream()
        .map(control::getRoute)
        .filter(Objects::nonNull)
        .toList();
  }

  private void collectSample() {
    attemptCount++;
    List<Deployment.ChainDescriptor> chains = control.getDeployment().chains();
    List<Route> sources =
        listRoutes().stream().filter(route -> chains.get(route.task().chain()).isSource()).toList();
    Route route =
        sources.isEmpty() ? null : sources.get(worker.loop().getRandom().nextInt(sources.size()));
    Member owner = route == null ? null : control.findLiveMember(route.owner());
    if (route == null || owner == null) {
      endWarmUp();
      return;
    }
    collector =
        new SampleCollector(
            worker,
            route.task(),
            sources.size(),
            owner.descriptor().address(),
            () -> describeSample(route.task()));
  }

  /** The run starts its cluster while the rest of the sample arrives. */
  private void describeSample(TaskId task) {
    SampleCollector current = Objects.requireNonNull(collector);
    if (current.isLight()) {
      endWarmUp();
    } else {
      worker
          .loop()
          .whenSucceeded(
              control.describeTask(task),
              ownership -> runSample(new InputSample(ownership, current.getBatches())));
    }
  }

  private void runSample(InputSample sample) {
    PipelineVersions versions = worker.pipeline().versions();
    List<Topology> topologies =
        IntStream.range(0, versions.getCoreCount())
            .mapToObj(coreIndex -> versions.findTopology(versions.getLayout().version(), coreIndex))
            .filter(Objects::nonNull)
            .toList();
    if (runner != null && isRunning() && !topologies.isEmpty()) {
      run =
          runner.start(
              versions.getDeployment(),
              topologies,
              sample,
              () -> isActive,
              hasSucceeded -> worker.loop().execute(() -> finishAttempt(hasSucceeded)));
    } else {
      endWarmUp();
    }
  }

  private void finishAttempt(boolean hasSucceeded) {
    if (isRunning() && !hasSucceeded && attemptCount < MAX_ATTEMPT_COUNT) {
      collectSample();
    } else {
      endWarmUp();
    }
  }
}
