package dev.ebb.cli.http;

/** What a caller must be allowed to do in order to use a {@link Route}. */
public enum Right {
  NONE,
  PRODUCE,
  CONSUME,
  ADMINISTER
}
