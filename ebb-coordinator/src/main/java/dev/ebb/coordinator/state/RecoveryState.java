package dev.ebb.coordinator.state;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.MetadataDelta;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.cluster.metadata.RecoveryStep;
import dev.ebb.coordinator.state.RecoveryProgress.Stage;
import dev.ebb.log.LogDirectory;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of {@link ClusterState} that applies each {@link RecoveryStep}. */
public final class RecoveryState {
  /**
   * Epochs name objects and generations name producers, so those of the lost history are skipped.
   */
  static final int SKIPPED_NUMBER_COUNT = 1000;

  /** More commands than the lost history can have had after the snapshot. */
  private static final long VERSION_GAP = 1L << 32;

  private final Membership membership;
  private final LogDirectory logs;
  private final OwnershipTable ownerships;
  private final DeploymentState deployments;
  private final List<RecoveryStep.AddSnapshotPart> snapshotParts;
  private @Nullable RecoveryProgress progress;
  private @Nullable ClusterState installedState;

  RecoveryState(
      @Nullable RecoveryProgress progress,
      List<RecoveryStep.AddSnapshotPart> snapshotParts,
      Membership membership,
      LogDirectory logs,
      OwnershipTable ownerships,
      DeploymentState deployments) {
    this.progress = progress;
    this.snapshotParts = new ArrayList<>(snapshotParts);
    this.membership = membership;
    this.logs = logs;
    this.ownerships = ownerships;
    this.deployments = deployments;
    ownerships.setTruncationSuspended(isPending());
  }

  /** Returns null if the metadata was never recovered. */
  public @Nullable RecoveryProgress getProgress() {
    return progress;
  }

  public boolean isPending() {
    return progress != null && progress.stage() != Stage.FINISHED;
  }

  /** Returns whether the logs' metadata may still lack segments, so that no log can be sealed. */
  public boolean isListingSegments() {
    return progress != null && progress.stage() == Stage.LISTING_SEGMENTS;
  }

  /** Returns the version below which a witness may know of history that a recovery has replaced. */
  public long getFirstVersion() {
    return progress == null ? 0 : progress.firstVersion();
  }

  /** Returns the state that must replace this one, once a snapshot is installed. */
  public @Nullable ClusterState getInstalledState() {
    return installedState;
  }

  List<RecoveryStep.AddSnapshotPart> getSnapshotParts() {
    return List.copyOf(snapshotParts);
  }

  void applyStep(RecoveryStep step) {
    if (step instanceof RecoveryStep.AddSnapshotPart part && part.index() <= snapshotParts.size()) {
      snapshotParts.subList(part.index(), snapshotParts.size()).clear();
      snapshotParts.add(part);
    } else if (step instanceof RecoveryStep.InstallSnapshot install
        && install.partCount() == snapshotParts.size()) {
      var snapshot = new ByteArrayOutputStream();
      snapshotParts.forEach(part -> snapshot.writeBytes(part.content()));
      installedState = ClusterState.fromSnapshot(snapshot.toByteArray());
      installedState.beginRecovery(install, /* hadOldRaftLog= */ deployments.getCurrent() != null);
    } else if (progress != null && isPending()) {
      progress =
          isListingSegments()
              ? applyInventoryStep(progress, step)
              : applyReadingStep(progress, step);
    }
  }

  void beginRecovery(
      long snapshotVersion, long snapshotTimeMs, RecoveryProgress.@Nullable Origin origin) {
    // An unfinished recovery starts again, and still needs the deltas after its own snapshot.
    RecoveryProgress base =
        progress != null && isPending()
            ? progress
            : new RecoveryProgress(
                Stage.LISTING_SEGMENTS,
                snapshotVersion,
                0,
                snapshotTimeMs,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                origin);
    progress =
        new RecoveryProgress(
            Stage.LISTING_SEGMENTS,
            base.snapshotVersion(),
            snapshotVersion + VERSION_GAP,
            base.snapshotTimeMs(),
            Stream.concat(base.nodes().stream(), membership.listExpectedNodes().stream())
                .distinct()
                .toList(),
            logs.getLogs().stream().map(LogMetadata::writer).toList(),
            base.logEnds(),
            base.losses(),
            base.origin());
    ownerships.setTruncationSuspended(true);
    membership.fenceAll(SKIPPED_NUMBER_COUNT);
    deployments.dropCandidate("the metadata was recovered during the deploy");
  }

  void acceptLoss(Incarnation writer) {
    if (progress != null && isPending()) {
      progress = progress.addLoss(writer, "the log of " + writer + " lacks its unreadable entries");
    }
  }

  private RecoveryProgress applyInventoryStep(RecoveryProgress current, RecoveryStep step) {
    return switch (step) {
      case RecoveryStep.RecordLogEnd end -> current.addLogEnd(end);
      case RecoveryStep.AdoptLog(LogMetadata log, String loss) -> {
        logs.replaceLog(log);
        RecoveryProgress extended = current.addWriter(log.writer());
        yield loss == null ? extended : extended.addLoss(log.writer(), loss);
      }
      case RecoveryStep.EndInventory _ -> current.withStage(Stage.READING_LOGS);
      default -> current;
    };
  }

  private RecoveryProgress applyReadingStep(RecoveryProgress current, RecoveryStep step) {
    if (step instanceof RecoveryStep.ApplyDelta(MetadataDelta delta)) {
      Optional.ofNullable(delta.deployment()).ifPresent(deployments::activateIfLater);
      delta.records().forEach(ownerships::adoptRecord);
    } else if (step instanceof RecoveryStep.Finish) {
      for (Ownership record : List.copyOf(ownerships.getRecords())) {
        ownerships.adoptRecord(
            new Ownership(
                record.task(),
                record.epoch() + SKIPPED_NUMBER_COUNT,
                record.owner(),
                record.checkpoint(),
                record.ranges(),
                record.faults().addOverride(chooseOverride(current, record))));
      }
      ownerships.setTruncationSuspended(false);
      logs.getLogs().forEach(log -> ownerships.truncateLog(log.writer()));
      return current.withStage(Stage.FINISHED);
    }
    return current;
  }

  /**
   * Any task may have moved into the lost part of a log, and must not reuse its sequence numbers.
   */
  private static RecoveryOverride chooseOverride(RecoveryProgress current, Ownership record) {
    if (record.ranges().stream().map(LogRange::writer).anyMatch(current::hasLoss)) {
      return RecoveryOverride.LOSS;
    }
    return current.losses().isEmpty() ? RecoveryOverride.NONE : RecoveryOverride.DIVERGENCE;
  }
}
