package dev.ebb.cli.node;

import dev.ebb.api.compat.FeatureLevel;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.DataMigration;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.deploy.ContentStore;
import dev.ebb.deploy.JarLoader;
import dev.ebb.deploy.compat.FormUpgrade;
import dev.ebb.worker.WorkerEnvironment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes the {@link FormUpgrade} of a version that an earlier release has deployed. That runs the
 * pipeline's code, so the running worker with the lowest id does it, once per incarnation.
 */
final class FormUpgrader implements ControlPlane.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(FormUpgrader.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);
  private static final Duration LEVEL_POLL_INTERVAL = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final ControlPlane control;
  private final ObjectStore store;
  private final Path scratchDirectory;
  private boolean hasStarted;

  private FormUpgrader(WorkerEnvironment environment, ControlPlane control, Path scratchDirectory) {
    loop = environment.loop();
    store = environment.objectStore();
    this.control = control;
    this.scratchDirectory = scratchDirectory;
  }

  /** Call it on the worker's loop. */
  static void start(WorkerEnvironment environment, ControlPlane control, Path scratchDirectory) {
    var upgrader = new FormUpgrader(environment, control, scratchDirectory);
    control.addListener(upgrader);
    upgrader.proposeIfResponsible();
  }

  @Override
  public void onMembersChanged() {
    proposeIfResponsible();
  }

  private void proposeIfResponsible() {
    Deployment current = control.getDeployment();
    if (hasStarted || !current.hasLegacyForm() || !isFirstWorker()) {
      return;
    }
    hasStarted = true;
    if (isAwaitingLevel()) {
      retryLater();
      return;
    }
    loop.whenComplete(
        loop.offload(
            () ->
                FormUpgrade.draftProposal(
                    current,
                    new ContentStore(store),
                    new JarLoader(store, scratchDirectory, /* instanceCount= */ 1))),
        proposal ->
            loop.whenSucceeded(
                control.submit(proposal),
                outcome -> {
                  // Each leader of a migration must learn of an obstacle.
                  if (!outcome.isAccepted() || DataMigration.isActive()) {
                    retryLater();
                  }
                }),
        failure -> {
          LOG.warn("Cannot upgrade the stored form yet: {}", failure.toString());
          retryLater();
        });
  }

  private void retryLater() {
    loop.schedule(
        isAwaitingLevel() ? LEVEL_POLL_INTERVAL : RETRY_DELAY,
        () -> {
          hasStarted = false;
          proposeIfResponsible();
        });
  }

  private static boolean isAwaitingLevel() {
    return DataMigration.isActive() && FeatureLevel.getActive() != Revision.LATEST;
  }

  private boolean isFirstWorker() {
    return control.getMembers().stream()
        .filter(member -> member.isRunning() && member.descriptor().isWorker())
        .min(Comparator.comparing(Member::getNodeId))
        .map(Member::getIncarnation)
        .equals(Optional.of(control.getSelf().getIncarnation()));
  }
}
