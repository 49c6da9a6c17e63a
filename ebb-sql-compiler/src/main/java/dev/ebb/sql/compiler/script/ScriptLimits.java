package dev.ebb.sql.compiler.script;

/** The limits that keep a compilation within seconds, and a plan within a node's stack. */
public final class ScriptLimits {
  public static final int MAX_STATEMENT_TOKENS = 50_000;

  /** For parentheses, and for the types within a type. */
  public static final int MAX_NESTING = 64;

  /** A chain of AND, OR or {@code ||} counts as one level. */
  public static final int MAX_EXPRESSION_DEPTH = 200;

  /** The terms of all statements, with each use of a view or a WITH query counted again. */
  public static final int MAX_EXPANDED_TERMS = 200_000;

  /** What a SELECT or a table counts toward {@link #MAX_EXPANDED_TERMS}. */
  public static final int TERMS_PER_QUERY = 50;

  public static final int MAX_STATEMENT_OPERATORS = 300;

  private ScriptLimits() {}
}
