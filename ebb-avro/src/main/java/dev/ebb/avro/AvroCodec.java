package dev.ebb.avro;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import java.util.Objects;

/**
 * Stores an Avro record in the engine's own encoding, so that a deploy compares and converts it
 * like any other, with no registry.
 */
final class AvroCodec<T> implements Codec<T> {
  private final DataType<T> type;
  private final Schema schema;

  AvroCodec(DataType<T> type) {
    this.type = type;
    schema = new SchemaTranslator().translateSchema(type.schema());
  }

  @Override
  public void encode(T value, Encoder encoder) {
    new ValueWriter(type.model(), encoder).writeValue(type.schema(), value);
  }

  @Override
  @SuppressWarnings("unchecked") // The model creates the type's objects.
  public T decode(Decoder decoder) {
    return (T)
        Objects.requireNonNull(new ValueReader(type.model(), decoder).readValue(type.schema()));
  }

  @Override
  public Schema getSchema() {
    return schema;
  }
}
