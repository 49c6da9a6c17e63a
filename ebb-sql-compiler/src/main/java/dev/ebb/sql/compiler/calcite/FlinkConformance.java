package dev.ebb.sql.compiler.calcite;

import org.apache.calcite.sql.validate.SqlAbstractConformance;

/** Calcite's default syntax, with {@code %} and {@code !=}. */
final class FlinkConformance extends SqlAbstractConformance {
  static final FlinkConformance INSTANCE = new FlinkConformance();

  @Override
  public boolean isPercentRemainderAllowed() {
    return true;
  }

  @Override
  public boolean isBangEqualAllowed() {
    return true;
  }
}
