package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OAuthClassesIT {
  private static final String TOKEN_CLASS =
      "org.apache.kafka.common.security.oauthbearer.internals.unsecured.OAuthBearerUnsecuredJws";

  @Test
  void parsesKafkasTokensWithAJacksonThatPipelinesDoNotSee() throws Exception {
    URL jar = Path.of(System.getProperty("ebb.home"), "ebb-cli/target/ebb.jar").toUri().toURL();
    String token =
        Base64.getEncoder().encodeToString("{\"sub\": \"ebb\"}".getBytes(StandardCharsets.UTF_8));
    try (var loader = new URLClassLoader(new URL[] {jar}, ClassLoader.getPlatformClassLoader())) {
      assertThat(loader.loadClass(TOKEN_CLASS).getMethod("toMap", String.class).invoke(null, token))
          .isEqualTo(Map.of("sub", "ebb"));
      assertThat(loader.getResource("com/fasterxml/jackson/databind/ObjectMapper.class")).isNull();
    }
  }
}
