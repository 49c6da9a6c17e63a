package dev.ebb.coordinator.consensus;

import org.apache.ratis.server.protocol.TermIndex;

/** A member's current term, and the last entry of its log. */
record RaftPosition(long term, long lastEntryTerm, long lastEntryIndex) {
  static final RaftPosition INITIAL = new RaftPosition(0, TermIndex.INITIAL_VALUE);

  RaftPosition(long term, TermIndex lastEntry) {
    this(term, lastEntry.getTerm(), lastEntry.getIndex());
  }

  TermIndex getLastEntry() {
    return TermIndex.valueOf(lastEntryTerm, lastEntryIndex);
  }

  /** Compares the logs as Raft's elections do. */
  boolean isLogBehind(RaftPosition other) {
    return getLastEntry().compareTo(other.getLastEntry()) < 0;
  }

  boolean hasEntries() {
    return INITIAL.isLogBehind(this);
  }

  /** Returns the higher term with the more current log. */
  RaftPosition mergeWith(RaftPosition other) {
    return new RaftPosition(
        Math.max(term, other.term), (isLogBehind(other) ? other : this).getLastEntry());
  }
}
