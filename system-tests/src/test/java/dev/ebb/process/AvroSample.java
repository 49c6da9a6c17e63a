package dev.ebb.process;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.util.Utf8;

/** An Avro record, and the JSON that an operator should see for it. */
public final class AvroSample {
  public static final String JSON =
      ("{'city':'berlin','price':128.49,'times':['1970-01-01T00:00:00.000005Z',null],"
              + "'day':'1970-01-04','status':'new','fee':0.5,'note':null}")
          .replace('\'', '"');

  private static final String SCHEMA =
      """
      {"type": "record", "name": "Order", "fields": [
        {"name": "city", "type": ["string", "null"]},
        {"name": "price",
         "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
        {"name": "times", "type": {"type": "array",
         "items": ["null", {"type": "long", "logicalType": "timestamp-micros"}]}},
        {"name": "day", "type": {"type": "int", "logicalType": "date"}},
        {"name": "status", "type": {"type": "enum", "name": "Status", "symbols": ["new"]}},
        {"name": "fee", "type": {"type": "fixed", "name": "Fee", "size": 1,
         "logicalType": "decimal", "precision": 2, "scale": 1}},
        {"name": "note", "type": ["string", "null"]}]}
      """;

  private AvroSample() {}

  public static GenericRecord createRecord() {
    Schema schema = new Schema.Parser().parse(SCHEMA);
    return new GenericRecordBuilder(schema)
        .set("city", new Utf8("berlin"))
        .set("price", ByteBuffer.wrap(BigInteger.valueOf(12849).toByteArray()))
        .set("times", Arrays.asList(5L, null))
        .set("day", 3)
        .set("status", new GenericData.EnumSymbol(schema.getField("status").schema(), "new"))
        .set("fee", new GenericData.Fixed(schema.getField("fee").schema(), new byte[] {5}))
        .set("note", null)
        .build();
  }
}
