package dev.ebb.runtime.keyed;

/** A state whose accesses start at an entry that the stream's key alone names. */
interface Prefetchable {
  /** Hints at that entry of the current key. */
  void prefetch();
}
