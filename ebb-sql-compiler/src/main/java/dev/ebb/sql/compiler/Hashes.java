package dev.ebb.sql.compiler;

import dev.ebb.deploy.ContentStore;
import java.nio.charset.StandardCharsets;

/** Names texts by their content. */
final class Hashes {
  private Hashes() {}

  static String hashText(String text) {
    return ContentStore.computeHash(text.getBytes(StandardCharsets.UTF_8));
  }
}
