package dev.ebb.connectors.common;

import dev.ebb.runtime.call.UserCode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Removes a connector's credentials from messages, since libraries quote what they cannot parse.
 */
public final class Redactor {
  private static final Pattern SECRET_NAME =
      Pattern.compile("(?i).*(pass|secret|token|jaas|key|auth|credential|url|^header\\.).*");

  /** Separate the parts of a URL, a header or a JAAS entry. */
  private static final Pattern DELIMITERS = Pattern.compile("[\\s\"'=;&?/:@]+");

  /** A parser may end a token at any such character. */
  private static final Pattern WORD_DELIMITERS = Pattern.compile("[^\\p{L}\\p{N}]+");

  private static final Pattern LOGIN_MODULE = Pattern.compile("[\\w.]+LoginModule");

  /** Parts that name a host, a class or an option, and that an operator needs in a message. */
  private static final Pattern PUBLIC_PART =
      Pattern.compile(
          "(?i)\\d{1,5}|\\d+(\\.\\d+){3}|localhost|https?|jdbc|postgresql|required|user(name)?|password");

  private static final int MIN_PART_LENGTH = 4;
  private static final int MAX_MESSAGE_LENGTH = 1000;
  private static final String REPLACEMENT = "[hidden]";

  private final List<String> secrets;

  public Redactor(Map<String, String> properties) {
    secrets =
        properties.entrySet().stream()
            .filter(property -> SECRET_NAME.matcher(property.getKey()).matches())
            .flatMap(property -> listSecrets(property.getValue()))
            .filter(secret -> secret.length() >= MIN_PART_LENGTH)
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
  }

  /** Returns {@code message} as one line of bounded length, without credentials. */
  public String redactMessage(String message) {
    String redacted = message;
    for (String secret : secrets) {
      redacted = redacted.replace(secret, REPLACEMENT);
    }
    return UserCode.truncateText(redacted.replaceAll("[\\s\\p{Cntrl}]+", " "), MAX_MESSAGE_LENGTH);
  }

  private static Stream<String> listSecrets(String value) {
    return Stream.concat(
        Stream.of(value),
        Stream.of(DELIMITERS, WORD_DELIMITERS)
            .flatMap(
                delimiters -> delimiters.splitAsStream(LOGIN_MODULE.matcher(value).replaceAll(" ")))
            .filter(part -> !PUBLIC_PART.matcher(part).matches()));
  }
}
