package dev.ebb.clients;

import java.util.Map;
import javax.security.auth.Subject;
import javax.security.auth.callback.CallbackHandler;
import org.apache.kafka.common.security.plain.PlainLoginModule;

/** A login plugin, which takes the password under another name than Kafka's own. */
public final class PluginLoginModule extends PlainLoginModule {
  @Override
  public void initialize(
      Subject subject,
      CallbackHandler handler,
      Map<String, ?> sharedState,
      Map<String, ?> options) {
    super.initialize(
        subject,
        handler,
        sharedState,
        Map.of("username", "ebb", "password", options.get("secret")));
  }
}
