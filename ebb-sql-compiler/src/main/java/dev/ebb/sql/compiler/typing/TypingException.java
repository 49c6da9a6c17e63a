package dev.ebb.sql.compiler.typing;

/** An expression is invalid. The caller knows its position. */
public final class TypingException extends RuntimeException {
  public TypingException(String message) {
    super(message);
  }
}
