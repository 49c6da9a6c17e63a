package dev.ebb.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ebb.admin.http.HttpException;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.catalog.ConnectorDefinition.Settings;
import dev.ebb.cluster.security.Right;
import dev.ebb.cluster.security.User;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectorRightsTest {
  private static final User PRODUCER =
      new User("producer", Set.of(Right.PRODUCE), "t".repeat(32), List.of());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | security.protocol | SASL_SSL
          true  | request.timeout.ms | 1000
          true  | ssl.truststore.certificates | PEM
          true  | sasl.jaas.config | org.apache.kafka.common.security.scram.ScramLoginModule required username="a" password="b;c";
          false | sasl.jaas.config | com.sun.security.auth.module.Krb5LoginModule required useKeyTab=true;
          false | sasl.jaas.config | org.apache.kafka.common.security.plain.PlainLoginModule required; other.Module required;
          false | ssl.keystore.location | node/tls.key
          false | config.providers | file
          false | interceptor.classes | a.Class
          """)
  void allowsOnlyPropertiesThatNameNoClassOrFileOfAWorker(
      boolean isAllowed, String name, String value) {
    assertThat(
            isAllowed(
                ConnectorDefinition.KAFKA_SOURCE,
                false,
                new Settings(Map.of(name, value), Map.of(), List.of())))
        .isEqualTo(isAllowed);
  }

  @Test
  void refusesPluginsDetachingAndTheOtherDirection() {
    assertThat(
            isAllowed(
                ConnectorDefinition.KAFKA_SOURCE,
                false,
                new Settings(Map.of(), Map.of(), List.of("hash"))))
        .isFalse();
    assertThat(isAllowed(ConnectorDefinition.KAFKA_SOURCE, true, Settings.NONE)).isFalse();
    assertThat(isAllowed(ConnectorDefinition.KAFKA_SINK, false, Settings.NONE)).isFalse();
  }

  private static boolean isAllowed(String type, boolean isDetached, Settings settings) {
    var definition =
        new ConnectorDefinition(
            "name",
            type,
            "topic",
            "target",
            1,
            isDetached,
            null,
            new ConnectorDefinition.Options(false, false, null, List.of()),
            settings);
    return !(catchThrowable(() -> ConnectorRights.checkDefinition(PRODUCER, definition))
        instanceof HttpException);
  }
}
