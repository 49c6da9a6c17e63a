package dev.ebb.sql.compiler.script;

import dev.ebb.deploy.ContentStore;
import java.nio.charset.StandardCharsets;

/** Names texts by their content. */
public final class Hashes {
  private Hashes() {}

  public static String hashText(String text) {
    return ContentStore.computeHash(text.getBytes(StandardCharsets.UTF_8));
  }
}
