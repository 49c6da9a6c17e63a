package dev.ebb.sql.expression;

import dev.ebb.sql.value.ValueException;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A pattern of LIKE. A match takes no recursion, and at most the product of the two lengths. */
public final class LikePattern {
  private static final int ANY_CHARACTER = -1;
  private static final int ANY_SEQUENCE = -2;
  private static final int NO_ESCAPE = -1;

  /** Code points and wildcards. */
  private final int[] elements;

  /** Throws a {@link ValueException} if {@code pattern} or {@code escape} is invalid. */
  public LikePattern(String pattern, @Nullable String escape) {
    if (escape != null && Strings.countCodePoints(escape) != 1) {
      throw ValueException.ofInvalidText(escape, "escape character");
    }
    int escapeCharacter = escape == null ? NO_ESCAPE : escape.codePointAt(0);
    int[] characters = pattern.codePoints().toArray();
    IntStream.Builder builder = IntStream.builder();
    for (int index = 0; index < characters.length; index++) {
      int character = characters[index];
      if (character != escapeCharacter) {
        builder.add(character == '%' ? ANY_SEQUENCE : character == '_' ? ANY_CHARACTER : character);
      } else if (++index < characters.length) {
        builder.add(characters[index]);
      } else {
        throw ValueException.ofInvalidText(pattern, "pattern, since it ends in its escape");
      }
    }
    elements = builder.build().toArray();
  }

  /** Takes the text, the pattern, and optionally a constant escape character. */
  static Evaluator compileMatch(Evaluator[] arguments) {
    String escape = arguments.length > 2 ? (String) ((Constant) arguments[2]).value() : null;
    Function<String, LikePattern> parser =
        Constant.cacheIfConstant(arguments[1], pattern -> new LikePattern(pattern, escape));
    return Strict.ofBinary(
        arguments, (text, pattern) -> parser.apply((String) pattern).matchesText((String) text));
  }

  private boolean matchesText(String text) {
    int textIndex = 0;
    int elementIndex = 0;
    // After a mismatch, the latest % takes one more character.
    int retryElementIndex = -1;
    int retryTextIndex = 0;
    while (textIndex < text.length()) {
      int character = text.codePointAt(textIndex);
      boolean hasElement = elementIndex < elements.length;
      if (hasElement && elements[elementIndex] == ANY_SEQUENCE) {
        retryElementIndex = ++elementIndex;
        retryTextIndex = textIndex;
      } else if (hasElement
          && (elements[elementIndex] == character || elements[elementIndex] == ANY_CHARACTER)) {
        elementIndex++;
        textIndex += Character.charCount(character);
      } else if (retryElementIndex >= 0) {
        retryTextIndex += Character.charCount(text.codePointAt(retryTextIndex));
        textIndex = retryTextIndex;
        elementIndex = retryElementIndex;
      } else {
        return false;
      }
    }
    while (elementIndex < elements.length && elements[elementIndex] == ANY_SEQUENCE) {
      elementIndex++;
    }
    return elementIndex == elements.length;
  }
}
