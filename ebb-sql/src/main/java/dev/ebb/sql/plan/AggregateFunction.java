package dev.ebb.sql.plan;

/** Each function ignores NULL arguments. As for {@link ScalarFunction}, results never change. */
public enum AggregateFunction {
  /** {@code COUNT(*)}, which has no argument. */
  COUNT_ROWS,
  COUNT,
  SUM,
  AVG,
  MIN,
  MAX
}
