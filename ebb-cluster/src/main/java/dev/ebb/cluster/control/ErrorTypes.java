package dev.ebb.cluster.control;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Groups dead letters by their exception's class, which contains no data of their records. */
public final class ErrorTypes {
  /** The type of an error whose text starts with no class name, such as a record timeout. */
  public static final String OTHER = "other";

  /** No pipeline's counter is expected to start with a NUL character. */
  private static final String COUNTER_PREFIX = "\0dead-letters:";

  private static final Pattern CLASS_NAME =
      Pattern.compile(
          "([\\w$]{1,100}\\.){1,20}[A-Z][\\w$]{0,200}(?=:|$)|[\\w$]{0,200}(Exception|Error)(?=:|$)");

  private ErrorTypes() {}

  /** Returns the type of the dead letter whose header "error" is {@code errorText}. */
  public static String classifyError(String errorText) {
    Matcher matcher = CLASS_NAME.matcher(errorText);
    return matcher.lookingAt() ? matcher.group() : OTHER;
  }

  /** Returns the name of a stage's counter of the dead letters with {@code errorText}. */
  public static String getCounterName(String errorText) {
    return COUNTER_PREFIX + classifyError(errorText);
  }

  /** Returns the type that {@code count} counts, or nothing if it is the pipeline's own counter. */
  public static Optional<String> findErrorType(Counters.Count count) {
    return Optional.of(count.name())
        .filter(name -> name.startsWith(COUNTER_PREFIX))
        .map(name -> name.substring(COUNTER_PREFIX.length()));
  }
}
