package dev.ebb.connectors.sink;

import dev.ebb.api.Message;
import java.util.List;

/**
 * Searches the records after a rejected one, in order, for one that the target accepts. A record
 * that the target still rejects after that acceptance is itself at fault.
 */
final class TrialSearch {
  private final boolean isForDeletion;

  /** The untried records that have been read, which start at {@link #nextOffset}. */
  private List<Message> records;

  private long nextOffset;
  private boolean hasAcceptance;
  private boolean hasRejection;
  private boolean hasAdvanced;

  /** {@code records} start with the rejected one, at {@code rejectedOffset}. */
  TrialSearch(long rejectedOffset, List<Message> records) {
    isForDeletion = records.getFirst().value() == null;
    this.records = records.subList(1, records.size());
    nextOffset = rejectedOffset + 1;
  }

  /** Returns the offset of the next record to try, or of the accepted one. */
  long getNextOffset() {
    return nextOffset;
  }

  List<Message> getRecords() {
    return records;
  }

  boolean hasAcceptance() {
    return hasAcceptance;
  }

  boolean hasRejection() {
    return hasRejection;
  }

  void setRecords(long baseOffset, List<Message> fetched) {
    nextOffset = baseOffset;
    records = fetched;
  }

  void recordAcceptance() {
    hasAcceptance = true;
  }

  void recordRejection() {
    hasRejection = true;
    passRecord();
  }

  /** A target that accepts a deletion may still refuse all values. */
  void passDeletions() {
    while (!isForDeletion && !records.isEmpty() && records.getFirst().value() == null) {
      passRecord();
    }
  }

  /**
   * Returns whether the search has advanced since the previous call. One that has run out of
   * records must start again, since the target may accept them by now.
   */
  boolean takeProgress() {
    boolean result = hasAdvanced;
    hasAdvanced = false;
    return result;
  }

  private void passRecord() {
    records = records.subList(1, records.size());
    nextOffset++;
    hasAdvanced = true;
  }
}
