package dev.ebb.cli.credentials;

import dev.ebb.cluster.security.Secrets;
import dev.ebb.cluster.security.Tls;
import dev.ebb.cluster.security.User;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** What a client needs: a user's token, and the authority to trust if the cluster uses TLS. */
public final class UserCredentials {
  private static final String TOKEN_FILE = "token";

  private final String token;
  private final @Nullable SSLContext tlsContext;

  public UserCredentials(String token, @Nullable SSLContext tlsContext) {
    this.token = token;
    this.tlsContext = tlsContext;
  }

  public static UserCredentials load(Path directory) {
    try {
      boolean hasTls = Files.exists(directory.resolve(Tls.AUTHORITY_FILE));
      return new UserCredentials(
          Secrets.readSecret(directory.resolve(TOKEN_FILE)),
          hasTls ? Tls.loadClientContext(directory) : null);
    } catch (IOException | IllegalArgumentException failure) {
      throw new ConfigurationException(
          "--credentials must be a user's directory: " + failure.getMessage(), failure);
    }
  }

  /** Returns the files of a user's directory. {@code authority} is PEM, or null without TLS. */
  static Map<String, String> formatFiles(User user, @Nullable String authority) {
    String protocol = "security.protocol=" + (authority == null ? "SASL_PLAINTEXT" : "SASL_SSL");
    String saslSettings = protocol + "\nsasl.mechanism=SCRAM-SHA-256\n";
    String javaSettings =
        saslSettings
            + "sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required"
            + " username=\"%s\" password=\"%s\";\n".formatted(user.name(), user.token());
    var files = new HashMap<String, String>();
    if (authority != null) {
      files.put(Tls.AUTHORITY_FILE, authority);
      javaSettings +=
          "ssl.truststore.type=PEM\nssl.truststore.certificates="
              + authority.lines().collect(Collectors.joining(" \\\n", "", "\n"));
    }
    files.put(TOKEN_FILE, user.token() + "\n");
    files.put("java.properties", javaSettings);
    files.put(
        "kcat.conf",
        saslSettings + "sasl.username=%s\nsasl.password=%s\n".formatted(user.name(), user.token()));
    files.put("curl.conf", "header = \"Authorization: Bearer " + user.token() + "\"\n");
    return files;
  }

  public String getAuthorizationHeader() {
    return "Bearer " + token;
  }

  public Optional<SSLContext> getTlsContext() {
    return Optional.ofNullable(tlsContext);
  }
}
