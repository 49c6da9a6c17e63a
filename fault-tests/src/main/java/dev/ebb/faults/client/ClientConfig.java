package dev.ebb.faults.client;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;

/** The client settings that docs/reference/clients.md recommends. */
final class ClientConfig {
  static final int REQUEST_TIMEOUT_MS = 3000;

  private ClientConfig() {}

  static Map<String, Object> createCommonConfig(Endpoint endpoint) {
    var config = new HashMap<>(endpoint.readSecuritySettings());
    config.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, endpoint.bootstrapServers());
    config.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, REQUEST_TIMEOUT_MS);
    config.put(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, 1000);
    config.put(CommonClientConfigs.RETRY_BACKOFF_MS_CONFIG, 20);
    config.put(CommonClientConfigs.RETRY_BACKOFF_MAX_MS_CONFIG, 200);
    return config;
  }
}
