package dev.ebb.avro;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.external.ExternalValue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.SystemLimitException;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/** Reads and writes values that start with their schema's id. */
final class WireFormat<T> {
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private record Writer(ExternalValue schema, SchemaResolver.Reader reader) {}

  private final DataType<T> type;
  private final SchemaRegistry registry;
  private final String subject;
  private final ExternalValue ownId;
  private final DatumWriter<T> datumWriter;
  private final Map<Integer, Writer> writersById = new ConcurrentHashMap<>();

  WireFormat(DataType<T> type, SchemaRegistry registry, String subject) {
    this.type = type;
    this.registry = registry;
    this.subject = subject;
    ownId = registry.registerSchema(subject, type.schema());
    datumWriter = type.createWriter();
  }

  @SuppressWarnings("unchecked") // The model creates the type's objects.
  T readValue(Bytes value) {
    byte[] array = value.array();
    if (value.length() < HEADER_BYTES || array[value.offset()] != 0) {
      throw new DecodingException("the value does not start with a zero byte and a schema id");
    }
    int id = ByteBuffer.wrap(array).getInt(value.offset() + 1);
    SchemaResolver.Reader reader = getReader(id);
    BinaryDecoder decoder =
        DecoderFactory.get()
            .binaryDecoder(
                array, value.offset() + HEADER_BYTES, value.length() - HEADER_BYTES, null);
    SystemLimitException.beginCollectionAllocationScope();
    try {
      var record = (T) Objects.requireNonNull(reader.readValue(decoder));
      if (!decoder.isEnd()) {
        throw new DecodingException("the value is longer than its schema " + id + " allows");
      }
      return record;
    } catch (IOException
        | AvroRuntimeException
        | DateTimeException
        | IllegalArgumentException
        | IndexOutOfBoundsException
        | UnsupportedOperationException failure) {
      // The JVM omits the message of an exception that it throws often, which a replay would show.
      String reason =
          failure instanceof AvroRuntimeException ? failure.getMessage() : "it is malformed";
      throw new DecodingException(
          "cannot read a value of schema %d as %s: %s"
              .formatted(id, type.schema().getFullName(), reason));
    } finally {
      SystemLimitException.endCollectionAllocationScope();
    }
  }

  byte[] writeValue(T record) {
    Bytes id =
        ownId
            .get()
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "the registry has not accepted %s for subject '%s'; the worker's log says why"
                            .formatted(type.schema().getFullName(), subject)));
    var output = new ByteArrayOutputStream();
    output.write(0);
    output.write(id.array(), id.offset(), id.length());
    try {
      datumWriter.write(record, EncoderFactory.get().directBinaryEncoder(output, null));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return output.toByteArray();
  }

  /** Asks for a known schema too, since a replayed call may date from before its registration. */
  private SchemaResolver.Reader getReader(int id) {
    Writer known = writersById.get(id);
    ExternalValue schema = known != null ? known.schema : registry.lookUpSchema(id);
    Bytes text =
        schema
            .get()
            .orElseThrow(() -> new DecodingException("the registry has no Avro schema " + id));
    return known != null
        ? known.reader
        : writersById.computeIfAbsent(
                id, _ -> new Writer(schema, type.createReader(parseSchemas(text))))
            .reader;
  }

  /** The text has one schema per line, each after those that it refers to. */
  private static Schema parseSchemas(Bytes text) {
    var parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    return new String(text.toByteArray(), StandardCharsets.UTF_8)
        .lines()
        .map(parser::parse)
        .toList()
        .getLast();
  }
}
