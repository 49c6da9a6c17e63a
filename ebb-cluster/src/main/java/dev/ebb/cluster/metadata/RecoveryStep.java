package dev.ebb.cluster.metadata;

import dev.ebb.cluster.Incarnation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The steps of {@code ebb recover}, in their order. Each is ignored outside of its stage. */
public sealed interface RecoveryStep {
  int SNAPSHOT_PART_BYTES = 512 << 10;

  /** Returns the {@link AddSnapshotPart} steps that carry {@code snapshot}. */
  static List<RecoveryStep> splitSnapshot(byte[] snapshot) {
    var parts = new ArrayList<RecoveryStep>();
    for (int start = 0; start < snapshot.length; start += SNAPSHOT_PART_BYTES) {
      int end = Math.min(start + SNAPSHOT_PART_BYTES, snapshot.length);
      parts.add(new AddSnapshotPart(parts.size(), Arrays.copyOfRange(snapshot, start, end)));
    }
    return parts;
  }

  /** Carries the snapshot's part number {@code index}, since the whole may exceed a Raft entry. */
  record AddSnapshotPart(int index, byte[] content) implements RecoveryStep {}

  /**
   * Replaces the metadata by the snapshot, which was taken at {@code timeMs}, and fences all
   * members.
   */
  record InstallSnapshot(int partCount, long termId, long timeMs) implements RecoveryStep {}

  /** Is a fenced writer's last command: it has acknowledged no entry from {@code endIndex} on. */
  record RecordLogEnd(Incarnation writer, long endIndex) implements RecoveryStep {}

  /** Describes a log as the replicas have it. {@code loss} says what it lacks, if anything. */
  record AdoptLog(LogMetadata log, @Nullable String loss) implements RecoveryStep {}

  /** Lets the leader seal the adopted logs. */
  record EndInventory() implements RecoveryStep {}

  /** Takes from {@code delta} what is later than the metadata. They follow by ascending version. */
  record ApplyDelta(MetadataDelta delta) implements RecoveryStep {}

  /**
   * Lets the leader assign the tasks.
   *
   * @param featureLevel the highest that the leader has read, which may exceed the snapshot's
   */
  record Finish(int featureLevel) implements RecoveryStep {}

  /** Is no part of a recovery: makes a migration's snapshot the metadata of an empty Raft log. */
  record ImportSnapshot(int partCount) implements RecoveryStep {}
}
