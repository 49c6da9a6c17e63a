package dev.ebb.api.compat;

import org.jspecify.annotations.Nullable;

/**
 * What the codecs of one version of a pipeline write and refuse. Its keys may depend on that, so
 * only a deploy changes it, and a raise of the {@link FeatureLevel} does not.
 */
public enum CodecRules {
  // A deployment stores the ordinal. Append new constants.

  /** Those of release 0.4.0, for a version that was deployed below level 5. */
  FOURTH_RELEASE,

  /** Like {@link #LATEST}, but with {@link ReplayRules#RESORTED_RECORD_MAPS}. */
  SORTED_RECORD_MAPS,

  LATEST;

  private static final ScopedValue<CodecRules> CURRENT = ScopedValue.newInstance();

  /** Returns the rules of the enclosing {@link #call}, or else {@link #LATEST}. */
  public static CodecRules getCurrent() {
    return CURRENT.orElse(LATEST);
  }

  /** Returns whether the running block or the running version has the behavior {@code rule}. */
  public static boolean follows(ReplayRules rule) {
    return rule.isActive()
        || switch (getCurrent()) {
          case FOURTH_RELEASE -> rule.isActiveIn(Revision.V4);
          case SORTED_RECORD_MAPS -> rule == ReplayRules.RESORTED_RECORD_MAPS;
          case LATEST -> false;
        };
  }

  /**
   * Returns the rules of a version that is deployed now, after one with these rules.
   *
   * @param storesRecordMaps whether the earlier version stores or hands off a record's map. A key
   *     may then depend on the decoded order, which a deploy's comparison of keys cannot detect.
   */
  public CodecRules selectSuccessor(boolean storesRecordMaps) {
    if (FeatureLevel.getWritten().isBefore(Revision.V5)) {
      return FOURTH_RELEASE;
    }
    return this != LATEST && storesRecordMaps ? SORTED_RECORD_MAPS : LATEST;
  }

  /** Returns the result of {@code step}, during which {@link #getCurrent} returns these rules. */
  public <T extends @Nullable Object, X extends Throwable> T call(ScopedValue.CallableOp<T, X> step)
      throws X {
    return getCurrent() == this ? step.call() : ScopedValue.where(CURRENT, this).call(step);
  }
}
