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
import org.junit.jupiter.api.Test;

class JsonRendererTest {
  record Alarm(@JsonFormat(pattern = "HH:mm") LocalTime time) {
    @JsonCreator
    static Alarm parseTime(@JsonProperty("time") String time) {
      return new Alarm(LocalTime.parse(time));
    }
  }

  @Test
  void rendersDocumentWithPatchOfTimesAsJson() {
    Format<Alarm> format = Json.createFormat(Alarm.class);
    var input = new Decoder(Bytes.wrap(format.toByteArray(new Alarm(LocalTime.of(7, 30, 15)))));

    assertThat(new JsonRenderer(format.getSchema(), input).readValue(format.getSchema()))
        .hasToString("{\"time\":\"07:30\"}");
  }
}
