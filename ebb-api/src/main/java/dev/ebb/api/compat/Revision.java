package dev.ebb.api.compat;

import java.lang.reflect.RecordComponent;

/** A generation of the engine's stored formats. */
public enum Revision {
  /** Release 0.1.0. */
  V1(1),

  /** The second release. */
  V2(2),

  /** The third release. */
  V3(3),

  /** Release 0.4.0. */
  V4(4),

  /** Release 0.5.0, and the frozen engine. */
  V5(5),

  V6(6);

  /** The highest {@link FeatureLevel} of this release. */
  public static final Revision LATEST = V6;

  private final int number;

  Revision(int number) {
    this.number = number;
  }

  /** Returns the number that operators see as the feature level. */
  public int getNumber() {
    return number;
  }

  /** Returns false if {@code component} exists only {@link Since} a later revision. */
  public boolean hasComponent(RecordComponent component) {
    Since since = component.getAnnotation(Since.class);
    return since == null || !isBefore(since.value());
  }

  public boolean isBefore(Revision other) {
    return number < other.number;
  }
}
