package dev.ebb.worker.standby;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.state.StandbyStore;
import dev.ebb.worker.ownership.OwnedTask;
import dev.ebb.worker.ownership.WorkerServices;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The stores of the tasks that a worker is handing over. One that has not changed since its last
 * cut equals the target's, and so becomes the task's next standby without a seed.
 */
final class Demotions {
  /** The target resumes the stream as soon as the task serves there. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final WorkerServices worker;
  private final Map<Route, CompletableFuture<StandbyStore>> storesByNextRoute = new HashMap<>();

  Demotions(WorkerServices worker) {
    this.worker = worker;
  }

  /**
   * Demotes the store of {@code owned} if the task leaves for {@code target} in its next epoch.
   *
   * @param isUnchanged tells whether the store still has the state of its last cut
   */
  void prepareDemotion(OwnedTask owned, Incarnation target, BooleanSupplier isUnchanged) {
    TaskId task = owned.getTask().getId();
    var nextRoute = new Route(task, owned.getEpoch() + 1, target);
    var demotion = new CompletableFuture<StandbyStore>();
    storesByNextRoute.put(nextRoute, demotion);
    owned.setClosingAction(
        () -> {
          Optional<StandbyStore> store =
              !demotion.isDone()
                      && nextRoute.equals(worker.control().getRoute(task))
                      && isUnchanged.getAsBoolean()
                  ? owned.getTask().getStore().demote()
                  : Optional.empty();
          store.ifPresentOrElse(demotion::complete, () -> demotion.cancel(false));
        });
    worker
        .loop()
        .schedule(
            TIMEOUT,
            () -> {
              if (storesByNextRoute.remove(nextRoute, demotion)
                  && demotion.state() == Future.State.SUCCESS) {
                demotion.resultNow().close();
              }
              demotion.cancel(false);
            });
  }

  boolean hasStore(Route source) {
    return storesByNextRoute.containsKey(source);
  }

  /** Returns the store for the stream of {@code source}, which the caller must close, or null. */
  @Nullable CompletableFuture<StandbyStore> takeStore(Route source) {
    return storesByNextRoute.remove(source);
  }
}
