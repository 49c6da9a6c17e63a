package dev.ebb.admin.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.avro.Avro;
import dev.ebb.process.AvroSample;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class AvroRenderingTest {
  @Test
  void showsValuesOfLogicalTypesAndUnions() {
    GenericRecord record = AvroSample.createRecord();
    Codec<GenericRecord> codec = Avro.createCodec(record.getSchema());
    Object rendered =
        JsonRenderer.renderRecord(codec.getSchema(), Bytes.wrap(codec.toByteArray(record)));
    assertThat(new JsonMapper().writeValueAsString(rendered)).isEqualTo(AvroSample.JSON);
  }
}
