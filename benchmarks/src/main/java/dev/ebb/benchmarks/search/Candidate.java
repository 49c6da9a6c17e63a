package dev.ebb.benchmarks.search;

/** A placement strategy and a flush interval. */
record Candidate(String strategy, int flushMillis) {
  @Override
  public String toString() {
    return strategy + " with a flush interval of " + flushMillis + " ms";
  }
}
