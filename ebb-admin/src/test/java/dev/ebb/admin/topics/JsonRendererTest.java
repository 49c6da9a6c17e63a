package dev.ebb.admin.topics;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.ebb.api.Format;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.json.Json;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class JsonRendererTest {
  record Alarm(@JsonFormat(pattern = "HH:mm") LocalTime time) {
    @JsonCreator
    static Alarm parseTime(@JsonProperty("time") String time) {
      return new Alarm(LocalTime.parse(time));
    }
  }

  @Test
  void omitsMarkerOfExactTimeButNotOfEqualText() {
    record Visit(@JsonFormat(pattern = "HH:mm") LocalTime time, String text) {}
    Format<Visit[]> format = Json.createFormat(Visit[].class);
    Visit[] visits = {new Visit(LocalTime.of(7, 30, 15), "=07:30:15")};
    Bytes stored = Bytes.wrap(format.toByteArray(visits));

    assertThat(renderJson(format.getSchema(), stored))
        .hasToString("[{'time':'07:30:15','text':'=07:30:15'}]".replace('\'', '"'));
  }

  @Test
  void omitsClassTagsOfUntypedValuesAndKeys() {
    record Untyped(Object value) {}
    Format<Untyped> format = Json.createFormat(Untyped.class);
    var record = new Untyped(List.of(1L, Map.of(2, 3L), Map.of("a b", 4)));
    Bytes stored = Bytes.wrap(format.toByteArray(record));

    assertThat(renderJson(format.getSchema(), stored))
        .hasToString("{'value':[1,{'2':3},{'a b':4}]}".replace('\'', '"'));
  }

  @Test
  void rendersDocumentsOfEarlierReleasesWithoutPatchesAndClassTags() {
    Format<Alarm> alarms = Json.createFormat(Alarm.class);
    Format<Object> objects = Json.createFormat(Object.class);
    LegacyForm.run(
        () -> {
          assertThat(
                  renderJson(
                      alarms.getSchema(),
                      Bytes.wrap(alarms.toByteArray(new Alarm(LocalTime.of(7, 30, 15))))))
              .isEqualTo("{\"time\":\"07:30\"}");
          assertThat(
                  renderJson(
                      objects.getSchema(),
                      Bytes.wrap(
                          objects.toByteArray(List.of(1L, Map.of(2, 3L), Map.of("a b", 4))))))
              .isEqualTo("[1,{\"2\":3},{\"a b\":4}]");
        });
  }

  @Test
  void omitsFieldsThatJacksonHides() {
    record Login(
        @JsonProperty("user_name") String name,
        @JsonIgnore String token,
        @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String password) {}
    record Attempt(Login typed, Object untyped) {}
    Format<Attempt> format = Json.createFormat(Attempt.class);
    var login = new Login("ann", "secret", "secret");

    assertThat(
            renderJson(
                format.getSchema(), Bytes.wrap(format.toByteArray(new Attempt(login, login)))))
        .startsWith("{\"typed\":{\"user_name\":\"ann\"},\"untyped\":{\"name\":\"ann\"")
        .doesNotContain("secret");
  }

  private static String renderJson(Schema schema, Bytes stored) {
    return new JsonMapper().writeValueAsString(JsonRenderer.renderRecord(schema, stored));
  }
}
