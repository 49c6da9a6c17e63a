package dev.ebb.sql.compiler.script;

/** A part of a script, as written there from {@code offset} on. */
public record Token(Kind kind, String text, int offset) {
  /** A symbol is one character. */
  public enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    SYMBOL,
    END
  }

  public static Token ofName(String name, int offset) {
    return new Token(Kind.QUOTED_NAME, "`" + name.replace("`", "``") + "`", offset);
  }

  /** Returns whether this is the keyword, in any letter case, or the symbol {@code expected}. */
  public boolean matchesText(String expected) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equalsIgnoreCase(expected);
  }

  /** Returns the text without its quotes. */
  public String getValue() {
    if (kind != Kind.QUOTED_NAME && kind != Kind.STRING) {
      return text;
    }
    String quote = text.substring(0, 1);
    return text.substring(1, text.length() - 1).replace(quote + quote, quote);
  }

  public int getEndOffset() {
    return offset + text.length();
  }

  public ScriptException createError(String message) {
    return new ScriptException(offset, message);
  }
}
