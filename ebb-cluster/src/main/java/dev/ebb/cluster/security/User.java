package dev.ebb.cluster.security;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A client's identity.
 *
 * @param token the SCRAM password on the Kafka port, and the token on the HTTP port
 */
public record User(String name, Set<Right> rights, String token) {
  public User {
    if (!name.matches("[A-Za-z0-9][\\w.-]{0,63}")) {
      throw new IllegalArgumentException(
          "a user's name must be 1 to 64 letters, digits, '_', '.' or '-', and start with a letter"
              + " or digit");
    }
    Secrets.checkSecret("a user's token", token);
    rights = Collections.unmodifiableSet(EnumSet.copyOf(rights));
  }

  /** Parses a line of the users file: {@code NAME RIGHT,... TOKEN}. */
  static User parseLine(String line) {
    String[] fields = line.split("\\s+", -1);
    if (fields.length != 3) {
      throw new IllegalArgumentException("the line is not of the form NAME RIGHT,... TOKEN");
    }
    return new User(fields[0], Right.parseList(fields[1]), fields[2]);
  }

  /** Returns the user's line of the users file, which includes the token. */
  public String formatLine() {
    String rightNames = rights.stream().map(Right::toString).collect(Collectors.joining(","));
    return name + " " + rightNames + " " + token + "\n";
  }

  /** Compares in constant time. */
  public boolean hasToken(String candidate) {
    return MessageDigest.isEqual(
        candidate.getBytes(StandardCharsets.UTF_8), token.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public String toString() {
    return name;
  }
}
