package dev.ebb.faults.checker;

import dev.ebb.faults.history.Entry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Checks that offsets have no gaps, and that every read of an offset returns the same record. */
final class OffsetChecker {
  private final Report report;
  private final Map<Entry.Position, String> valueByPosition = new HashMap<>();
  private final Set<Entry.Position> receivedPositions = new HashSet<>();
  private final Set<Entry.Position> finalPositions = new HashSet<>();
  private long rereadCount;

  OffsetChecker(Report report) {
    this.report = report;
  }

  void addReceipt(Entry.Receipt receipt) {
    Entry.Position position = receipt.position();
    var previous =
        new Entry.Position(position.topic(), position.partition(), position.offset() - 1);
    if (!receivedPositions.add(position)
        || (position.offset() > 0 && !receivedPositions.contains(previous))) {
      report.addViolation(Promise.STABLE_OFFSETS, "not the next offset: " + receipt);
    }
    compareValue(position, receipt.value());
  }

  void addReread(Entry.Reread reread) {
    rereadCount++;
    compareValue(reread.position(), reread.value());
    if (reread.isFinal()) {
      finalPositions.add(reread.position());
    }
  }

  void checkRereads() {
    report.addStatistic("receipts: " + receivedPositions.size() + ", rereads: " + rereadCount);
    for (Entry.Position position : valueByPosition.keySet()) {
      if (!finalPositions.contains(position)) {
        report.addViolation(Promise.STABLE_OFFSETS, "absent from the final pass: " + position);
      } else if (!receivedPositions.contains(position)) {
        report.addViolation(Promise.STABLE_OFFSETS, "present only in a reread: " + position);
      }
    }
  }

  private void compareValue(Entry.Position position, String value) {
    String first = valueByPosition.putIfAbsent(position, value);
    if (first != null && !first.equals(value)) {
      report.addViolation(
          Promise.STABLE_OFFSETS, position + " was '" + first + "', and then '" + value + "'");
    }
  }
}
