package dev.ebb.api.compat;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The {@link Revision} whose formats and behavior this process uses, so that nodes of an earlier
 * release understand it. A node or command starts at {@link #MIN}, and follows the highest level
 * that it has read. So it has the cluster's level before it handles data that needs that level. Any
 * other program, such as a pipeline's test, has the level of a new cluster. See
 * journal/decisions/rolling-upgrades.md.
 */
public final class FeatureLevel {
  /** Earlier revisions are only read. */
  public static final Revision FIRST = Revision.V4;

  /** The lowest level of a cluster. The frozen engine migrates the data of lower ones. */
  public static final Revision MIN = Revision.V6;

  /** The revisions from {@link #FIRST} on, which this release can write. */
  public static final List<Revision> SUPPORTED =
      Arrays.stream(Revision.values()).filter(revision -> !revision.isBefore(FIRST)).toList();

  private static final AtomicReference<Revision> ACTIVE = new AtomicReference<>(Revision.LATEST);

  private FeatureLevel() {}

  /** Lowers the level to {@link #MIN}. A process calls this before it contacts a cluster. */
  public static void resetToMin() {
    ACTIVE.set(MIN);
  }

  public static Revision getActive() {
    return ACTIVE.get();
  }

  /** Raises this process's level to at least {@code level}, which this release must support. */
  public static void adopt(int level) {
    if (level > Revision.LATEST.getNumber()) {
      throw new UnsupportedLevelException("the cluster", level);
    }
    if (level > getActive().getNumber()) {
      Revision revision = SUPPORTED.get(level - FIRST.getNumber());
      ACTIVE.updateAndGet(active -> active.isBefore(revision) ? revision : active);
    }
  }
}
