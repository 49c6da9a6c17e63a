package dev.ebb.gateway.kafka;

import dev.ebb.cluster.security.User;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.sasl.SaslServer;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.ScramCredentialCallback;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramSaslServer;

/** The users of the Kafka port, with their SCRAM verifiers. */
final class ScramUsers {
  static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;

  private record Account(User user, ScramCredential credential) {}

  private final Map<String, Account> accounts = new HashMap<>();

  /** Derives the verifiers, which is too slow for the loop. */
  ScramUsers(List<User> users) {
    try {
      for (User user : users) {
        // Tokens are random, so more iterations would only slow down each client's connection.
        ScramCredential credential =
            new ScramFormatter(MECHANISM)
                .generateCredential(user.token(), MECHANISM.minIterations());
        accounts.put(user.name(), new Account(user, credential));
      }
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("the JDK lacks the algorithms of " + MECHANISM, failure);
    }
  }

  /** Returns the server's side of one client's exchange. */
  SaslServer createServer() {
    try {
      return new ScramSaslServer(MECHANISM, Map.of(), this::provideCredential);
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("the JDK lacks the algorithms of " + MECHANISM, failure);
    }
  }

  /** Returns the user that {@code server} has authenticated. */
  User getUser(SaslServer server) {
    return Objects.requireNonNull(accounts.get(server.getAuthorizationID())).user();
  }

  private void provideCredential(Callback[] callbacks) {
    if (callbacks[0] instanceof NameCallback name
        && callbacks[1] instanceof ScramCredentialCallback request) {
      Account account = accounts.get(name.getDefaultName());
      request.scramCredential(account == null ? null : account.credential());
    }
  }
}
