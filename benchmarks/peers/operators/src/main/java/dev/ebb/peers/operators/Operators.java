package dev.ebb.peers.operators;

import dev.ebb.api.Windows;
import java.util.List;

/** The operators that both engines have. Each returns one line of text per output. */
interface Operators {
  /** The watermark trails the latest event time by this much. */
  int MAX_DISORDER_MS = 500;

  /** Returns {@code LEFT_ID/RIGHT_ID}, where the second may be null. */
  List<String> joinIntervals(List<Event> events, long lowerMs, long upperMs, boolean isOuter)
      throws Exception;

  /** Returns {@code LEFT_ID/VERSION_TIME}, since versions of one time have no order in SQL. */
  List<String> joinVersions(List<Event> events, boolean isOuter) throws Exception;

  /** Returns {@code KEY START END SUM_OF_IDS} for each firing, and {@code late ID}. */
  List<String> sumWindows(List<Event> events, Windows windows, long latenessMs) throws Exception;

  /** Returns the id of the first arrival of each key and time. */
  List<String> deduplicate(List<Event> events, boolean usesEventTime) throws Exception;
}
