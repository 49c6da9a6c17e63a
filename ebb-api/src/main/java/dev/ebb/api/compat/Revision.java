package dev.ebb.api.compat;

import java.lang.reflect.RecordComponent;
import java.util.function.Supplier;

/** A generation of the engine's stored formats. */
public enum Revision {
  // The log stores the ordinal, in the byte that V2 always wrote as 0. Append new constants.

  /** The second release. */
  V2(2),

  /** Release 0.1.0. */
  V1(1),

  /** The third release. */
  V3(3),

  /** Release 0.4.0. */
  V4(4),

  /** Release 0.5.0, and the frozen engine. */
  V5(5),

  V6(6);

  /** The highest {@link FeatureLevel} of this release. */
  public static final Revision LATEST = V6;

  private static final ScopedValue<Revision> CURRENT = ScopedValue.newInstance();

  private final int number;

  Revision(int number) {
    this.number = number;
  }

  /** Returns the revision of the enclosing {@link #call}, or else the {@link FeatureLevel}. */
  public static Revision getCurrent() {
    return CURRENT.orElse(FeatureLevel.getActive());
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

  /** Returns the result of {@code step}, during which {@link #getCurrent} returns this revision. */
  public <T> T call(Supplier<T> step) {
    // An earlier level could be raised during the step.
    return this == LATEST && getCurrent() == this
        ? step.get()
        : ScopedValue.where(CURRENT, this).call(step::get);
  }
}
