package dev.ebb.connectors.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedactorTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sasl.jaas.config | a.PlainLoginModule required password=open sesame; | no value for key 'sesame' | no value for key '[hidden]'
          url | jdbc:postgresql://127.0.0.1:5432/db?password=hunter2 | 127.0.0.1:5432 refuses hunter2 | 127.0.0.1:5432 refuses [hidden]
          url | https://localhost/hooks/T0K3N | cannot post to /T0K3N | cannot post to /[hidden]
          header.X-Signature | abc 12345678 | invalid value 12345678 | invalid value [hidden]
          sasl.jaas.config | a.PlainLoginModule required password="a"SECRET#1"; | a.PlainLoginModule has no key 'SECRET' | a.PlainLoginModule has no key '[hidden]'
          password | 123456 | wrong password 123456 | wrong password [hidden]
          sasl.mechanism | SCRAM-SHA-256 | SCRAM-SHA-256 is disabled | SCRAM-SHA-256 is disabled
          """)
  void hidesEachPartOfACredential(String name, String value, String message, String expected) {
    assertThat(new Redactor(Map.of(name, value)).redactMessage(message)).isEqualTo(expected);
  }
}
