package dev.ebb.runtime.schema;

/** A difference between two versions of a pipeline. */
public record Change(Severity severity, String description) {
  /** What a change means for the data that exists. */
  public enum Severity {
    COMPATIBLE,
    /** The new version runs, but cannot read some of the data. An operator must allow that. */
    LOSSY,
    /** Records get other keys, while state stays under the old ones. That too must be allowed. */
    REKEYING,
    INCOMPATIBLE
  }

  /** Returns this change with {@code subject} before its description. */
  public Change withSubject(String subject) {
    return new Change(severity, subject + ": " + description);
  }
}
