package dev.ebb.cluster.security;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** The content of a node's credentials directory, which is the same on all nodes of a cluster. */
public final class NodeCredentials {
  public static final String SECRET_FILE = "secret";
  public static final String USERS_FILE = "users";

  /** Why {@link #permitsPeer} has returned false. */
  public static final String PEER_REFUSAL =
      "without --credentials, a node accepts only open sockets of root and of its own user";

  /** For nodes that listen on loopback only, and rely on {@link #permitsPeer}. */
  public static final NodeCredentials NONE = new NodeCredentials("no credentials", null, null);

  private static final String MAC_ALGORITHM = "HmacSHA256";

  private final SecretKeySpec key;
  private final @Nullable List<User> users;
  private final @Nullable Tls tls;

  private NodeCredentials(String secret, @Nullable List<User> users, @Nullable Tls tls) {
    this.key = new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM);
    this.users = users;
    this.tls = tls;
  }

  /** Reads {@code directory}. Malformed content causes an {@link IllegalArgumentException}. */
  public static NodeCredentials load(Path directory) throws IOException {
    return new NodeCredentials(
        Secrets.readSecret(directory.resolve(SECRET_FILE)),
        readUsers(directory.resolve(USERS_FILE)),
        Tls.isConfigured(directory) ? Tls.load(directory) : null);
  }

  public boolean isAuthenticationRequired() {
    return users != null;
  }

  /**
   * Returns whether a connection may proceed. With credentials, any peer may try to authenticate.
   */
  public boolean permitsPeer(@Nullable SocketAddress local, @Nullable SocketAddress peer) {
    return isAuthenticationRequired()
        || (local instanceof InetSocketAddress localSocket
            && peer instanceof InetSocketAddress peerSocket
            && LocalPeers.isTrusted(localSocket, peerSocket));
  }

  public List<User> getUsers() {
    return users != null ? users : List.of();
  }

  public Optional<Tls> getTls() {
    return Optional.ofNullable(tls);
  }

  /** Returns a MAC that is keyed with the node secret. */
  public Mac createMac() {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(key);
      return mac;
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("the JDK lacks " + MAC_ALGORITHM, failure);
    }
  }

  private static List<User> readUsers(Path file) throws IOException {
    var users = new ArrayList<User>();
    List<String> lines = Secrets.readText(file).lines().map(String::strip).toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      try {
        User user = User.parseLine(line);
        if (users.stream()
            .anyMatch(other -> other.name().equals(user.name()) || other.hasToken(user.token()))) {
          throw new IllegalArgumentException("an earlier line has the same name or token");
        }
        users.add(user);
      } catch (IllegalArgumentException failure) {
        throw new IllegalArgumentException(
            file + ", line " + (index + 1) + ": " + failure.getMessage(), failure);
      }
    }
    return List.copyOf(users);
  }
}
