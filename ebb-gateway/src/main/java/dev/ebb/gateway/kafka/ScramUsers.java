package dev.ebb.gateway.kafka;

import dev.ebb.cluster.security.User;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/** The users of the Kafka port, with their SCRAM verifiers. */
final class ScramUsers {
  static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;

  record Account(User user, ScramCredential credential) {}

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

  @Nullable Account findAccount(String name) {
    return accounts.get(name);
  }
}
