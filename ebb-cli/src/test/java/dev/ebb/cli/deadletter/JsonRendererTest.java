package dev.ebb.cli.deadletter;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.ebb.api.Format;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.json.Json;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class JsonRendererTest {
  record Alarm(@JsonFormat(pattern = "HH:mm") LocalTime time) {
    @JsonCreator
    static Alarm parseTime(@JsonProperty("time") String time) {
      return new Alarm(LocalTime.parse(time));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A dead letter's schema does not distinguish a marked time from a nested string",
      withExceptions = AssertionError.class)
  void omitsMarkerOfExactTimeButNotOfEqualText() {
    record Visit(@JsonFormat(pattern = "HH:mm") LocalTime time, String text) {}
    Format<Visit[]> format = Json.createFormat(Visit[].class);
    Visit[] visits = {new Visit(LocalTime.of(7, 30, 15), "=07:30:15")};
    var input = new Decoder(Bytes.wrap(format.toByteArray(visits)));

    assertThat(new JsonRenderer(format.getSchema(), input).readValue(format.getSchema()))
        .hasToString("[{'time':'07:30:15','text':'=07:30:15'}]".replace('\'', '"'));
  }

  @Test
  void omitsClassTagsOfUntypedValuesAndKeys() {
    record Untyped(Object value) {}
    Format<Untyped> format = Json.createFormat(Untyped.class);
    var record = new Untyped(List.of(1L, Map.of(2, 3L), Map.of("a b", 4)));
    var input = new Decoder(Bytes.wrap(format.toByteArray(record)));

    assertThat(new JsonRenderer(format.getSchema(), input).readValue(format.getSchema()))
        .hasToString("{'value':[1,{'2':3},{'a b':4}]}".replace('\'', '"'));
  }

  @Test
  void rendersDocumentWithPatchOfTimesAsJson() {
    Format<Alarm> format = Json.createFormat(Alarm.class);
    var input = new Decoder(Bytes.wrap(format.toByteArray(new Alarm(LocalTime.of(7, 30, 15)))));

    assertThat(new JsonRenderer(format.getSchema(), input).readValue(format.getSchema()))
        .hasToString("{\"time\":\"07:30\"}");
  }
}
