package dev.ebb.cluster.control;

import java.util.regex.Pattern;

/**
 * Removes users' data from what workers say about calls of user code. That is text in the reports,
 * the metadata and the history of all releases.
 */
public final class CallDescriptions {
  /** A key may contain quotes and line breaks, so the match extends to the text's last quote. */
  private static final Pattern KEY =
      Pattern.compile("(with|gets the) key '(?:.*'|.*)", Pattern.DOTALL);

  /** An error's message may quote a record, and ends where the stack starts. */
  private static final Pattern ERROR_MESSAGE =
      Pattern.compile("( threw [\\w.$]+): .*?(?=\\R {4}at |\\z)", Pattern.DOTALL);

  private CallDescriptions() {}

  /** Returns {@code text} without keys and without the messages of thrown errors. */
  public static String redactUserData(String text) {
    return ERROR_MESSAGE.matcher(KEY.matcher(text).replaceAll("$1 key (hidden)")).replaceAll("$1");
  }
}
