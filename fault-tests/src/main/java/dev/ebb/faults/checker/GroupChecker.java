package dev.ebb.faults.checker;

import dev.ebb.faults.history.Entry;
import java.util.HashMap;
import java.util.Map;

/** Checks that a consumer group skips no record, and rereads none that it has committed. */
final class GroupChecker {
  private final Report report;
  private final Map<Integer, Long> committedOffsets = new HashMap<>();
  private final Map<Integer, Long> readEndOffsets = new HashMap<>();

  GroupChecker(Report report) {
    this.report = report;
  }

  void addRead(Entry.GroupRead read) {
    long minOffset = committedOffsets.getOrDefault(read.partition(), 0L);
    long maxOffset = readEndOffsets.getOrDefault(read.partition(), 0L);
    if (read.startOffset() < minOffset || read.startOffset() > maxOffset) {
      report.addViolation(
          Promise.DURABLE_COMMITS,
          "%s does not start between %d and %d".formatted(read, minOffset, maxOffset));
    }
    readEndOffsets.merge(read.partition(), read.endOffset(), Math::max);
  }

  void addCommit(Entry.GroupCommit commit) {
    committedOffsets.put(commit.partition(), commit.offset());
  }

  /** {@code ebb recover} restores the offsets of the last uploaded snapshot. */
  void forgetCommits() {
    committedOffsets.clear();
  }

  long countCommittedRecords() {
    return committedOffsets.values().stream().mapToLong(offset -> offset).sum();
  }
}
