package dev.ebb.cluster.security;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A client's identity.
 *
 * @param token the SCRAM password on the Kafka port, and the token on the HTTP port
 * @param grantedGroups the consumer groups of other users that this one may change; a final {@code
 *     *} matches any suffix
 */
public record User(String name, Set<Right> rights, String token, List<String> grantedGroups) {
  public User {
    if (!name.matches("[A-Za-z0-9][\\w.-]{0,63}")) {
      throw new IllegalArgumentException(
          "a user's name must be 1 to 64 letters, digits, '_', '.' or '-', and start with a letter"
              + " or digit");
    }
    Secrets.checkSecret("a user's token", token);
    rights = Collections.unmodifiableSet(EnumSet.copyOf(rights));
    if (!grantedGroups.stream().allMatch(group -> group.matches("[^\\s,]+"))) {
      throw new IllegalArgumentException(
          "a granted group must not be empty, or contain a space or a comma");
    }
    grantedGroups = List.copyOf(grantedGroups);
  }

  public User(String name, Set<Right> rights, String token) {
    this(name, rights, token, List.of());
  }

  /** Parses a line of the users file: {@code NAME RIGHT,... TOKEN [GROUP,...]}. */
  static User parseLine(String line) {
    String[] fields = line.split("\\s+", -1);
    if (fields.length != 3 && fields.length != 4) {
      throw new IllegalArgumentException(
          "the line is not of the form NAME RIGHT,... TOKEN [GROUP,...]");
    }
    List<String> groups = fields.length == 4 ? List.of(fields[3].split(",", -1)) : List.of();
    return new User(fields[0], Right.parseList(fields[1]), fields[2], groups);
  }

  /** Returns the user's line of the users file, which includes the token. */
  public String formatLine() {
    String rightNames = rights.stream().map(Right::toString).collect(Collectors.joining(","));
    return String.join(" ", name, rightNames, token, String.join(",", grantedGroups)).strip()
        + "\n";
  }

  /** Returns whether the user may change the group {@code groupId}, whoever owns it. */
  public boolean isGrantedGroup(String groupId) {
    return rights.contains(Right.ADMINISTER)
        || grantedGroups.stream()
            .anyMatch(
                group ->
                    group.endsWith("*")
                        ? groupId.startsWith(group.substring(0, group.length() - 1))
                        : groupId.equals(group));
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
