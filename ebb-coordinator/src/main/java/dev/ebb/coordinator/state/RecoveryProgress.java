package dev.ebb.coordinator.state;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.cluster.metadata.RecoveryStep;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of the latest {@code ebb recover}.
 *
 * @param snapshotVersion the version of the metadata that it has started from
 * @param firstVersion that at which the recovered history starts, above all lost ones
 * @param nodes those that may have log segments
 * @param writers those whose logs date from before the recovery
 * @param origin null only in a recovery that has finished before a migration
 */
public record RecoveryProgress(
    Stage stage,
    long snapshotVersion,
    long firstVersion,
    long snapshotTimeMs,
    List<NodeId> nodes,
    List<Incarnation> writers,
    List<RecoveryStep.RecordLogEnd> logEnds,
    List<Loss> losses,
    @Nullable Origin origin) {

  /** Until the last stage, no task is assigned and nothing is deleted. */
  public enum Stage {
    LISTING_SEGMENTS,
    READING_LOGS,
    FINISHED
  }

  /**
   * What decides whether the nodes' disks are current.
   *
   * @param members those of the snapshot
   * @param hadOldRaftLog whether the coordinators had returned with old disks, and not empty ones
   */
  public record Origin(List<NodeDescriptor> members, boolean hadOldRaftLog) {}

  /** What the operator has accepted to lose of one log. */
  public record Loss(Incarnation writer, String description) {}

  public boolean hasLoss(Incarnation writer) {
    return losses.stream().anyMatch(loss -> loss.writer().equals(writer));
  }

  RecoveryProgress withStage(Stage next) {
    return new RecoveryProgress(
        next,
        snapshotVersion,
        firstVersion,
        snapshotTimeMs,
        nodes,
        writers,
        logEnds,
        losses,
        origin);
  }

  RecoveryProgress addWriter(Incarnation writer) {
    return new RecoveryProgress(
        stage,
        snapshotVersion,
        firstVersion,
        snapshotTimeMs,
        nodes,
        addElement(writers, writer),
        logEnds,
        losses,
        origin);
  }

  RecoveryProgress addLogEnd(RecoveryStep.RecordLogEnd end) {
    return new RecoveryProgress(
        stage,
        snapshotVersion,
        firstVersion,
        snapshotTimeMs,
        nodes,
        writers,
        addElement(logEnds, end),
        losses,
        origin);
  }

  RecoveryProgress addLoss(Incarnation writer, String description) {
    return new RecoveryProgress(
        stage,
        snapshotVersion,
        firstVersion,
        snapshotTimeMs,
        nodes,
        writers,
        logEnds,
        addElement(losses, new Loss(writer, description)),
        origin);
  }

  private static <T> List<T> addElement(List<T> elements, T added) {
    return Stream.concat(elements.stream(), Stream.of(added)).distinct().toList();
  }
}
