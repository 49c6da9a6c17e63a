package dev.ebb.gateway.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.process.AvroSample;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.util.Utf8;
import org.junit.jupiter.api.Test;

class AvroStateJsonTest {
  record Envelope(CharSequence name, List<GenericRecord> orders) {}

  @Test
  void showsValuesOfAvroObjectsAtAnyDepth() {
    var envelope = new Envelope(new Utf8("ada"), List.of(AvroSample.createRecord()));
    assertThat(StateJson.formatStates(Map.of("last", envelope)))
        .isEqualTo("{\"last\":{\"name\":\"ada\",\"orders\":[" + AvroSample.JSON + "]}}");
  }
}
