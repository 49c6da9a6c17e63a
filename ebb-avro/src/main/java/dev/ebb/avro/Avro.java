package dev.ebb.avro;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Codec;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.specific.SpecificRecord;

/**
 * Formats for Avro values in the wire format of Confluent's schema registry: a zero byte, the id of
 * the writer's schema, and the binary encoding. Any compatible schema is read.
 */
public final class Avro {
  private Avro() {}

  /** Returns the format of a generated class, whose subject is the record's full name. */
  public static <T extends SpecificRecord> Format<T> createFormat(
      Class<T> type, SchemaRegistry registry) {
    DataType<T> dataType = DataType.ofClass(type);
    return createFormat(dataType, registry, dataType.schema().getFullName());
  }

  /** The first message that the format writes registers its schema under {@code subject}. */
  public static <T extends SpecificRecord> Format<T> createFormat(
      Class<T> type, SchemaRegistry registry, String subject) {
    return createFormat(DataType.ofClass(type), registry, subject);
  }

  /** Returns a format that reads each value as {@code schema}, which must be a record's. */
  public static Format<GenericRecord> createFormat(Schema schema, SchemaRegistry registry) {
    return createFormat(schema, registry, schema.getFullName());
  }

  /** The first message that the format writes registers {@code schema} under {@code subject}. */
  public static Format<GenericRecord> createFormat(
      Schema schema, SchemaRegistry registry, String subject) {
    return createFormat(DataType.ofSchema(schema), registry, subject);
  }

  /** Returns the codec that the class's format has, for state and handoffs. */
  public static <T extends SpecificRecord> Codec<T> createCodec(Class<T> type) {
    return new AvroCodec<>(DataType.ofClass(type));
  }

  /** Returns the codec that the schema's format has, for state and handoffs. */
  public static Codec<GenericRecord> createCodec(Schema schema) {
    return new AvroCodec<>(DataType.ofSchema(schema));
  }

  private static <T> Format<T> createFormat(
      DataType<T> type, SchemaRegistry registry, String subject) {
    var wire = new WireFormat<>(type, registry, subject);
    return Format.ofSlices(wire::writeValue, wire::readValue).withCodec(new AvroCodec<>(type));
  }
}
