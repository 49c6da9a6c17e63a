package dev.ebb.runtime.call;

import dev.ebb.api.Stage;
import org.jspecify.annotations.Nullable;

/** A point at which a chain calls user code, on one record after another. */
public interface CallSite {
  enum Kind {
    STAGE(0),
    ROUTER(1),
    HANDOFF_READER(2),
    COMBINE_GROUPS(3);
    private final int tag;

    Kind(int tag) {
      this.tag = tag;
    }

    /** Returns the id of the site with a stage's or an edge's {@code index}. The log stores it. */
    public int getSiteId(int index) {
      return index << 2 | tag;
    }
  }

  int getSiteId();

  /** Returns the number of calls that the site has finished in the current block. */
  long getCallNumber();

  /** Returns the call in progress, or null. Another thread may ask while that call blocks. */
  @Nullable Call describeCall();

  /** Returns the stage that takes the records. */
  Stage getTargetStage();

  /** Returns the key of the call in progress, or null. Any thread may call it. */
  default @Nullable Object peekKey() {
    return null;
  }

  /** Undoes the call in progress. */
  default void abortCall() {}
}
