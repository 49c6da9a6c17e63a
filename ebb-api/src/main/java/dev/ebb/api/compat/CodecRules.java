package dev.ebb.api.compat;

import org.jspecify.annotations.Nullable;

/**
 * What the codecs of one version of a pipeline write and refuse. Its keys may depend on that, so
 * only a deploy changes it.
 */
public enum CodecRules {
  // A deployment stores the ordinal. Append new constants.

  /**
   * Those of release 0.4.0, for a version that was deployed below level 5.
   *
   * <ul>
   *   <li>A record's map is sorted by its encoded keys, each with an object table of its own.
   *   <li>A set or a map may hash an element that refers to an object whose fields are not set yet.
   *   <li>A pattern's inline flags apply to all of it, a time zone keeps only its id, and a
   *       calendar loses its Gregorian change.
   *   <li>A synchronized, concurrent or atomic object that a value holds twice is decoded as two.
   *   <li>The class of an untyped value may have any view or cached hash code.
   * </ul>
   */
  FOURTH_RELEASE,

  /** Like {@link #FIFTH_RELEASE}, but a record's map is sorted by its encoded keys. */
  FIFTH_RELEASE_WITH_SORTED_MAPS,

  /**
   * Those of release 0.5.0, in which the update of a session names no replaced windows, and the
   * class of an untyped value may have any transient field.
   */
  FIFTH_RELEASE,

  /** Like {@link #LATEST}, but a record's map is sorted by its encoded keys. */
  SORTED_RECORD_MAPS,

  LATEST;

  private static final ScopedValue<CodecRules> CURRENT = ScopedValue.newInstance();

  /** Returns the rules of the enclosing {@link #call}, or else {@link #LATEST}. */
  public static CodecRules getCurrent() {
    return CURRENT.orElse(LATEST);
  }

  public static boolean isFourthRelease() {
    return getCurrent() == FOURTH_RELEASE;
  }

  /** Returns whether a record's map is sorted by its encoded keys, whatever its own order. */
  public static boolean sortsRecordMaps() {
    return getCurrent().hasSortedMaps();
  }

  /** Returns whether a transient field of an untyped value needs {@code @Discardable}. */
  public static boolean requiresDiscardable() {
    return getCurrent().compareTo(FIFTH_RELEASE) > 0;
  }

  /** Returns whether the updates of a session have the windows that they replace. */
  public static boolean hasReplacedWindows() {
    return getCurrent().compareTo(FIFTH_RELEASE) > 0;
  }

  /**
   * Returns the rules of a version that is deployed now, after one with these rules.
   *
   * @param storesRecordMaps whether the earlier version stores or hands off a record's map. A key
   *     may then depend on the decoded order, which a deploy's comparison of keys cannot detect.
   */
  public CodecRules selectSuccessor(boolean storesRecordMaps) {
    return hasSortedMaps() && storesRecordMaps ? SORTED_RECORD_MAPS : LATEST;
  }

  private boolean hasSortedMaps() {
    return this != FIFTH_RELEASE && this != LATEST;
  }

  /** Returns the result of {@code step}, during which {@link #getCurrent} returns these rules. */
  public <T extends @Nullable Object, X extends Throwable> T call(ScopedValue.CallableOp<T, X> step)
      throws X {
    return getCurrent() == this ? step.call() : ScopedValue.where(CURRENT, this).call(step);
  }
}
