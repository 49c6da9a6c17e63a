package dev.ebb.admin;

import dev.ebb.admin.http.HttpException;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.security.Right;
import dev.ebb.cluster.security.User;
import java.net.HttpURLConnection;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The connectors that a user without the {@code administer} right may start. Client properties can
 * make a worker load classes and read files, so only those that cannot are allowed.
 */
final class ConnectorRights {
  private static final Pattern PLAIN_PROPERTY =
      Pattern.compile(
          "[a-z.]+\\.(ms|bytes|size|records|memory|level)|acks|retries|client\\.(id|rack|dns\\.lookup)|group\\.id"
              + "|bootstrap\\.servers|compression\\.type|enable\\.(idempotence|auto\\.commit)|auto\\.offset\\.reset"
              + "|max\\.in\\.flight\\.requests\\.per\\.connection|security\\.protocol|sasl\\.mechanism"
              + "|ssl\\.(protocol|enabled\\.protocols|cipher\\.suites|endpoint\\.identification\\.algorithm|key\\.password)"
              + "|ssl\\.(key|trust)store\\.(type|password|key|certificates|certificate\\.chain)");

  private static final Pattern FILE_PROPERTY = Pattern.compile("ssl\\.(key|trust)store\\.location");

  private static final Pattern PASSWORD_LOGIN =
      Pattern.compile(
          "org\\.apache\\.kafka\\.common\\.security\\.(plain\\.Plain|scram\\.Scram)LoginModule\\s+required(\\s+\\w+\\s*=\\s*(\"[^\"\\\\\\n"
              + "\\r"
              + "]*\"|'[^'\\\\\\n"
              + "\\r"
              + "]*'|\\w+)){0,4}\\s*;\\s*");

  private ConnectorRights() {}

  /** Throws an {@link HttpException} unless {@code user} may start {@code definition}. */
  static void checkDefinition(User user, ConnectorDefinition definition) {
    Right topicRight = definition.isSource() ? Right.PRODUCE : Right.CONSUME;
    if (!user.rights().contains(topicRight)) {
      throw createForbidden(user, topicRight, "this connector");
    }
    findPrivilegedPart(definition)
        .ifPresent(
            part -> {
              throw createForbidden(user, Right.ADMINISTER, part);
            });
  }

  private static Optional<String> findPrivilegedPart(ConnectorDefinition definition) {
    ConnectorDefinition.Settings settings = definition.settings();
    if (!definition.isSource() && !definition.type().equals(ConnectorDefinition.KAFKA_SINK)) {
      return Optional.of("a sink of the type '" + definition.type() + "'");
    }
    if (!settings.pluginHashes().isEmpty()) {
      return Optional.of("--plugin");
    }
    // A detached connector would outlast the revocation of its user.
    if (definition.isDetached()) {
      return Optional.of("--detach");
    }
    return Stream.concat(
            settings.properties().entrySet().stream()
                .filter(each -> !isPlain(each))
                .map(Map.Entry::getKey),
            settings.files().keySet().stream().filter(FILE_PROPERTY.asMatchPredicate().negate()))
        .findFirst()
        .map(name -> "the property '" + name + "'");
  }

  private static boolean isPlain(Map.Entry<String, String> property) {
    return property.getKey().equals("sasl.jaas.config")
        ? PASSWORD_LOGIN.matcher(property.getValue()).matches()
        : PLAIN_PROPERTY.matcher(property.getKey()).matches();
  }

  private static HttpException createForbidden(User user, Right right, String part) {
    return new HttpException(
        HttpURLConnection.HTTP_FORBIDDEN,
        "user '%s' lacks the %s right, which %s needs".formatted(user.name(), right, part));
  }
}
