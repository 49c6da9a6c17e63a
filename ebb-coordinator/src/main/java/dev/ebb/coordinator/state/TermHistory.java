package dev.ebb.coordinator.state;

import dev.ebb.cluster.metadata.HistoryPosition;
import java.util.ArrayDeque;
import java.util.List;

/** The versions at which the latest leaders took office. */
final class TermHistory {
  private static final int MAX_TERM_COUNT = 1000;

  record Term(long id, long firstVersion) {}

  private final ArrayDeque<Term> terms;

  TermHistory(List<Term> snapshot) {
    terms = new ArrayDeque<>(snapshot);
  }

  /** Returns 0 before the first term. */
  long getCurrentTermId() {
    return terms.isEmpty() ? 0 : terms.getLast().id();
  }

  void beginTerm(long termId, long version) {
    if (termId != getCurrentTermId()) {
      terms.add(new Term(termId, version));
      if (terms.size() > MAX_TERM_COUNT) {
        terms.removeFirst();
      }
    }
  }

  /** Returns whether the state of {@code currentVersion} descends from {@code position}. */
  boolean contains(HistoryPosition position, long currentVersion) {
    long lastVersion = currentVersion;
    for (Term term : terms.reversed()) {
      if (term.id() == position.termId()) {
        return position.version() <= lastVersion;
      }
      lastVersion = term.firstVersion() - 1;
    }
    return terms.size() == MAX_TERM_COUNT && position.version() <= lastVersion;
  }

  List<Term> createSnapshot() {
    return List.copyOf(terms);
  }
}
