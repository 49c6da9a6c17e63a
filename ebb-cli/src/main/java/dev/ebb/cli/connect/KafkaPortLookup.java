package dev.ebb.cli.connect;

import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.credentials.UserCredentials;
import dev.ebb.cluster.control.ConnectorReport;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.connectors.common.ConnectorException;
import dev.ebb.connectors.common.Redactor;
import dev.ebb.connectors.kafka.KafkaClients;
import dev.ebb.gateway.handler.AdminHandler;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;

/** Finds the admin API through a Kafka port, and logs in there with the same client properties. */
record KafkaPortLookup(Map<String, String> properties) {
  /** Asks again at each call, since the node that answers may have left. */
  AdminClient createClient() {
    Map<String, Object> config = KafkaClients.createConfig(properties);
    try (Admin admin = Admin.create(config)) {
      Collection<Node> brokers =
          KafkaClients.awaitResult(
              admin.describeCluster().nodes(), "no Ebb cluster answers at --bootstrap");
      // The first workers are the last to be released.
      int brokerId =
          brokers.stream()
              .mapToInt(Node::id)
              .min()
              .orElseThrow(() -> new IOException("the cluster has no worker"));
      var resource = new ConfigResource(ConfigResource.Type.BROKER, Integer.toString(brokerId));
      ConfigEntry url =
          KafkaClients.awaitResult(
                  admin.describeConfigs(List.of(resource)).all(), "cannot find the admin API")
              .values()
              .iterator()
              .next()
              .get(AdminHandler.ADMIN_URL_CONFIG);
      if (url == null) {
        throw new ConfigurationException("--bootstrap is no Kafka port of this release of Ebb");
      }
      return new AdminClient(
          URI.create(url.value()), findCredentials(new AdminClientConfig(config)));
    } catch (IOException | KafkaException e) {
      String message = ConnectorException.toProblem(e, ConnectorReport.Severity.FAILED).message();
      throw new UncheckedIOException(
          new IOException(new Redactor(properties).redactMessage(message), e));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(new InterruptedIOException(e.toString()));
    }
  }

  /** A user's token is its password on both ports. */
  private static @Nullable UserCredentials findCredentials(AdminClientConfig config) {
    SecurityProtocol protocol =
        SecurityProtocol.forName(config.getString(AdminClientConfig.SECURITY_PROTOCOL_CONFIG));
    if (protocol == SecurityProtocol.PLAINTEXT) {
      return null;
    }
    Object token =
        JaasContext.loadClientContext(config.values())
            .configurationEntries()
            .getFirst()
            .getOptions()
            .get("password");
    if (protocol == SecurityProtocol.SASL_PLAINTEXT) {
      return new UserCredentials(String.valueOf(token), null);
    }
    try (var engines = new DefaultSslEngineFactory()) {
      engines.configure(config.values());
      return new UserCredentials(String.valueOf(token), engines.sslContext());
    }
  }
}
