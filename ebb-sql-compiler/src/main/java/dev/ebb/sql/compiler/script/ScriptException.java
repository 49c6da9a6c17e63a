package dev.ebb.sql.compiler.script;

import java.util.regex.Pattern;

/** The reason why a script is refused, and the index of the character at which that shows. */
public final class ScriptException extends RuntimeException {
  private final int offset;

  public ScriptException(int offset, String message) {
    super(message);
    this.offset = offset;
  }

  /** Returns {@code FILE:LINE:COLUMN: cause} on one line. Columns count code points. */
  public String describeIn(String fileName, String script) {
    String before = script.substring(0, Math.min(offset, script.length()));
    return "%s:%d:%d: %s"
        .formatted(
            fileName,
            before.chars().filter(character -> character == '\n').count() + 1,
            before.codePointCount(before.lastIndexOf('\n') + 1, before.length()) + 1,
            escapeControlCharacters(String.valueOf(getMessage())));
  }

  /** Keeps a script's names and literals from acting on the terminal that shows them. */
  public static String escapeControlCharacters(String text) {
    return Pattern.compile("\\p{Cc}")
        .matcher(text)
        .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
  }
}
