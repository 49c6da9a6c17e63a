package dev.ebb.avro;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.external.ReplaceableValue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.SystemLimitException;
import org.apache.avro.generic.GenericData;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/** Reads and writes values that start with their schema's id. */
final class WireFormat<T> {
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** {@code candidates} has the schemas of the first {@code historySize} answers for one id. */
  private record Writer(ReplaceableValue schema, int historySize, List<Candidate> candidates) {}

  /** One schema that an id may stand for. {@code validator} reads a value as that schema. */
  private record Candidate(SchemaResolver.Reader validator, SchemaResolver.Reader reader) {}

  private final DataType<T> type;
  private final SchemaRegistry registry;
  private final String subject;
  private final ReplaceableValue ownId;
  private final DatumWriter<T> datumWriter;
  private final Map<Integer, Writer> writersById = new ConcurrentHashMap<>();

  WireFormat(DataType<T> type, SchemaRegistry registry, String subject) {
    this.type = type;
    this.registry = registry;
    this.subject = subject;
    ownId = registry.registerSchema(subject, type.schema());
    datumWriter = type.createWriter();
  }

  T readValue(Bytes value) {
    byte[] array = value.array();
    if (value.length() < HEADER_BYTES || array[value.offset()] != 0) {
      throw new DecodingException("the value does not start with a zero byte and a schema id");
    }
    int id = ByteBuffer.wrap(array).getInt(value.offset() + 1);
    Writer writer = getWriter(id);
    List<Candidate> candidates = writer.candidates;
    if (candidates.size() == 1) {
      return decodeValue(value, id, candidates.getFirst().reader);
    }
    List<T> records =
        candidates.stream()
            .filter(candidate -> isValid(value, id, candidate))
            .map(candidate -> decodeValue(value, id, candidate.reader))
            .toList();
    if (records.isEmpty() || !records.stream().allMatch(records.getFirst()::equals)) {
      String reason =
          writer.historySize > 1
              ? "the registry has given id " + id + " to several schemas"
              : "schema " + id + " refers to several versions of one type";
      throw new DecodingException(
          "%s, and the value fits %s"
              .formatted(
                  reason, records.isEmpty() ? "none" : "more than one, with different results"));
    }
    return records.getFirst();
  }

  private boolean isValid(Bytes value, int id, Candidate candidate) {
    try {
      decodeValue(value, id, candidate.validator);
      return true;
    } catch (DecodingException _) {
      return false;
    }
  }

  @SuppressWarnings("unchecked") // The model creates the type's objects.
  private T decodeValue(Bytes value, int id, SchemaResolver.Reader reader) {
    BinaryDecoder decoder =
        DecoderFactory.get()
            .binaryDecoder(
                value.array(), value.offset() + HEADER_BYTES, value.length() - HEADER_BYTES, null);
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
    List<Bytes> ids = ownId.getHistory();
    Bytes id = ids.isEmpty() ? Bytes.EMPTY : ids.getLast();
    if (id.length() == 0) {
      throw new IllegalStateException(
          "the registry has not accepted %s for subject '%s'; the worker's log says why"
              .formatted(type.schema().getFullName(), subject));
    }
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
  private Writer getWriter(int id) {
    Writer known = writersById.get(id);
    ReplaceableValue schema = known != null ? known.schema : registry.lookUpSchema(id);
    List<Bytes> history = schema.getHistory();
    if (history.isEmpty()) {
      throw new DecodingException("the registry has no Avro schema " + id);
    }
    if (known != null && known.historySize == history.size()) {
      return known;
    }
    if (history.contains(Bytes.EMPTY)) {
      throw new DecodingException(
          "the registry has given id " + id + " to a schema that is not Avro");
    }
    registry.recordExistingId(id);
    var created = new Writer(schema, history.size(), createCandidates(history));
    writersById.put(id, created);
    return created;
  }

  /** Producers keep an id that the registry has reassigned, so each of its schemas may be meant. */
  private List<Candidate> createCandidates(List<Bytes> history) {
    List<Schema> schemas =
        history.stream()
            .distinct()
            .flatMap(text -> WriterSchemas.parseCandidates(text).stream())
            .toList();
    return schemas.stream()
        .map(
            writer -> {
              SchemaResolver.Reader reader = type.createReader(writer);
              return new Candidate(
                  schemas.size() == 1
                      ? reader
                      : new DataType<>(writer, GenericData.get()).createReader(writer),
                  reader);
            })
        .toList();
  }
}
