package dev.ebb.coordinator.history;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.cluster.metadata.RecoveryStep;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.RecoveryProgress;
import dev.ebb.log.recovery.LogInventory;
import dev.ebb.log.recovery.RebuiltLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides for each log from before a recovery whether its surviving segments are all of it. */
final class LogAssessment {

  private final ClusterState state;
  private final RecoveryProgress progress;
  private final LogInventory inventory;
  private final Map<Incarnation, Long> reportedEnds = new LinkedHashMap<>();
  private final List<LogMetadata> logs = new ArrayList<>();
  private final LostDisks lostDisks;

  LogAssessment(ClusterState state, RecoveryProgress progress, LogInventory inventory) {
    this.state = state;
    this.progress = progress;
    this.inventory = inventory;
    progress.logEnds().forEach(end -> reportedEnds.put(end.writer(), end.endIndex()));
    progress.writers().forEach(writer -> logs.add(Objects.requireNonNull(state.getLog(writer))));
    // Any other unknown log may have begun after the snapshot.
    Set<Incarnation> deletedWriters = Set.copyOf(state.listDeletedLogWriters());
    Stream.concat(inventory.listWriters().stream(), reportedEnds.keySet().stream())
        .distinct()
        .filter(writer -> state.getLog(writer) == null && !deletedWriters.contains(writer))
        .filter(writer -> !hasJoinedBeforeSnapshot(writer))
        .forEach(writer -> logs.add(createEmptyLog(writer)));
    lostDisks = new LostDisks(state.getMembership(), progress, inventory, logs);
  }

  List<NodeId> listSilentNodes() {
    return lostDisks.listNodes().stream().filter(node -> !inventory.hasResponse(node)).toList();
  }

  List<RecoveryStep.AdoptLog> listAdoptions() {
    return Stream.concat(
            logs.stream().map(this::createAdoption),
            progress.nodes().stream().filter(this::mayHaveUnknownLog).map(this::adoptUnknownLog))
        .toList();
  }

  /** A join creates the log, so the snapshot lacks that of such a writer only if it was deleted. */
  private boolean hasJoinedBeforeSnapshot(Incarnation writer) {
    List<Incarnation> diskUsers = inventory.listDiskUsers(writer.node());
    int index = diskUsers.indexOf(writer);
    return progress.origin() != null
        && progress.origin().members().stream()
            .map(NodeDescriptor::incarnation)
            .anyMatch(
                member ->
                    member.equals(writer) || (index >= 0 && index < diskUsers.indexOf(member)));
  }

  private static LogMetadata createEmptyLog(Incarnation writer) {
    return new LogMetadata(writer, 0, 0, LogRange.OPEN, 0, List.of());
  }

  /**
   * A worker that was down at the snapshot may have returned. One that was running has an open log,
   * which either has ended with the recovery, or counts as incomplete itself.
   */
  private boolean mayHaveUnknownLog(NodeId node) {
    Member member = state.getMembership().getMember(node);
    return lostDisks.mayHideUnknownSegment()
        && member != null
        && member.descriptor().isWorker()
        && logs.stream()
            .filter(log -> log.writer().node().equals(node) && !log.isSealed())
            .map(LogMetadata::writer)
            .noneMatch(
                writer -> progress.writers().contains(writer) || !reportedEnds.containsKey(writer));
  }

  /** The token 0 stands for the unknown incarnations of {@code node}. */
  private RecoveryStep.AdoptLog adoptUnknownLog(NodeId node) {
    return new RecoveryStep.AdoptLog(
        createEmptyLog(new Incarnation(node, 0)),
        "a log that %s has begun after the snapshot may be missing, if only %s had it"
            .formatted(node, lostDisks.listNodes()));
  }

  private RecoveryStep.AdoptLog createAdoption(LogMetadata outdated) {
    Incarnation writer = outdated.writer();
    RebuiltLog rebuilt = inventory.rebuildLog(outdated, reportedEnds.getOrDefault(writer, 0L));
    boolean isEndKnown = outdated.isSealed() || reportedEnds.containsKey(writer);
    String loss = null;
    // An unknown log with gaps may be what its deletion has left so far.
    if (!rebuilt.missingExtents().isEmpty()
        && (isEndKnown || progress.writers().contains(writer))) {
      loss =
          rebuilt.missingExtents().stream()
              .map(gap -> gap.startIndex() + " to " + (gap.endIndex() - 1))
              .collect(
                  Collectors.joining(
                      ", ",
                      "lacks the acknowledged entries ",
                      isEndKnown ? "" : ", and maybe later ones"));
    } else if (!isEndKnown
        && (lostDisks.mayHideUnknownSegment() || lostDisks.hidesOpenSegment(outdated))) {
      loss = "may lack its last entries, if only " + lostDisks.listNodes() + " had them";
    }
    return new RecoveryStep.AdoptLog(
        rebuilt.log(), loss == null ? null : describeLoss(writer, loss));
  }

  private String describeLoss(Incarnation writer, String loss) {
    List<TaskId> tasks =
        state.getOwnerships().listReplayingTasks(writer).stream().map(Ownership::task).toList();
    return "the log of %s %s; at the snapshot it had the tasks %s".formatted(writer, loss, tasks);
  }
}
