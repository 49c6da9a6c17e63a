package dev.ebb.faults.checker;

import dev.ebb.faults.history.Entry;
import org.jspecify.annotations.Nullable;

/** All that a history says about one event. */
final class EventRecord {
  final Entry.Send send;
  Entry.@Nullable Acknowledgement acknowledgement;
  Entry.@Nullable Failure failure;
  Entry.@Nullable Receipt receipt;

  EventRecord(Entry.Send send) {
    this.send = send;
  }
}
