package dev.ebb.admin.topics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.http.Request;
import dev.ebb.admin.topics.TopicRoutes.SettingsChange;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestBodyTest {
  @ParameterizedTest
  @CsvSource({
    "retention_ms, 1.5",
    "retention_bytes, '\"\"'",
    "retention_bytes, '\" \"'",
    "delete_unread, 2",
    "at_least_once, '\"\"'"
  })
  void refusesAValueOfAnotherType(String field, String value) {
    assertThatThrownBy(() -> parseSettings("{\"%s\": %s}".formatted(field, value)))
        .hasMessageContainingAll("the body is invalid", field);
  }

  @Test
  void acceptsNullAndValuesOfTheirTypes() throws IOException {
    assertThat(
            parseSettings(
                "{\"retention_ms\": -1, \"at_least_once\": null, \"delete_unread\": true}"))
        .isEqualTo(new SettingsChange(null, -1L, null, true));
  }

  private static SettingsChange parseSettings(String body) throws IOException {
    var request =
        new Request(
            "POST",
            null,
            new DefaultHttpHeaders().add("Content-Type", Json.CONTENT_TYPE),
            null,
            null,
            new ByteArrayInputStream(body.getBytes(StandardCharsets.UTF_8)),
            null,
            /* isFirstOnConnection= */ true,
            "");
    return TopicRoutes.parseBody(request, SettingsChange.class);
  }
}
