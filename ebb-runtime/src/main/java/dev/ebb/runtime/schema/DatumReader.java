package dev.ebb.runtime.schema;

import dev.ebb.api.codec.BuiltInType;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.MapHeader;
import dev.ebb.api.codec.RowLayout;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Annotated;
import dev.ebb.api.codec.Schema.BuiltIn;
import dev.ebb.api.codec.Schema.Document;
import dev.ebb.api.codec.Schema.Dynamic;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.ObjectOf;
import dev.ebb.api.codec.Schema.Opaque;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.Reference;
import dev.ebb.api.codec.Schema.Scalar;
import dev.ebb.api.codec.Schema.UnionOf;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Decodes a {@link Datum}. */
public final class DatumReader {
  private final ResolvedSchema root;
  private final Decoder input;
  private final List<Datum.Instance> instances = new ArrayList<>();

  private DatumReader(ResolvedSchema root, Decoder input) {
    this.root = root;
    this.input = input;
  }

  /** Reads one value of {@code root}, or throws {@link DecodingException}. */
  public static Datum readDatum(ResolvedSchema root, Decoder input) {
    return new DatumReader(root, input).readValue(root.getSchema());
  }

  /** Like {@link #readDatum}, for the {@link RowLayout}. */
  static Datum readRow(ResolvedSchema root, Decoder input) {
    return new DatumReader(root, input).readRowPart(root.getSchema());
  }

  private Datum readRowPart(Schema schema) {
    return switch (schema) {
      case Scalar.CHAR -> new Datum.Leaf((long) (char) readFixedShort());
      case Scalar.SHORT -> new Datum.Leaf((long) readFixedShort());
      case Scalar.INT -> new Datum.Leaf((long) input.readInt());
      case Scalar.LONG -> new Datum.Leaf(input.readLong());
      case Annotated annotated -> readRowPart(annotated.value());
      case ObjectOf object -> readInstance(object, this::readRowPart);
      case NullableOf(Schema value) -> {
        if (input.readByte() != 0) {
          yield Datum.Sequence.of(readRowPart(value));
        }
        input.readRaw(Math.max(0, RowLayout.computeWidth(value)));
        yield Datum.Sequence.EMPTY;
      }
      case RecordOf(_, List<Member> fields) -> {
        var values = new Datum[fields.size()];
        for (int index : RowLayout.orderFields(schema)) {
          Schema field = fields.get(index).schema();
          values[index] =
              RowLayout.computeWidth(field) == RowLayout.VARIABLE_WIDTH
                  ? readValue(field)
                  : readRowPart(field);
        }
        yield Datum.Sequence.of(values);
      }
      default -> readValue(schema);
    };
  }

  private short readFixedShort() {
    return input.readRaw(Short.BYTES).toByteBuffer().order(ByteOrder.LITTLE_ENDIAN).getShort();
  }

  private Datum readValue(Schema schema) {
    return switch (schema) {
      case Scalar scalar -> new Datum.Leaf(readScalar(scalar));
      case RecordOf(_, List<Member> fields) ->
          readSequence(fields.size(), index -> readValue(fields.get(index).schema()));
      case UnionOf(_, List<Member> variants) -> readVariant(variants);
      case NullableOf(Schema value) ->
          input.readByte() == 0 ? Datum.Sequence.EMPTY : Datum.Sequence.of(readValue(value));
      case ListOf(Schema element) -> readSequence(input.readLength(), _ -> readElement(element));
      case MapOf map -> {
        long header = input.readVarLong();
        yield readEntries(map, MapHeader.getEntryCount(header), MapHeader.sharesKeys(header));
      }
      case ObjectOf object -> readInstance(object, this::readValue);
      case BuiltIn builtIn -> new Datum.Leaf(BuiltInType.of(builtIn).codec().decode(input));
      case Dynamic dynamic -> readVariant(dynamic.getVariants().variants());
      case Reference _, Annotated _ -> readValue(root.resolvePart(schema));
      case Document _ -> new Datum.Leaf(input.readBytes());
      case Opaque _ -> throw new DecodingException("only its custom codec can read the value");
    };
  }

  private Object readScalar(Scalar scalar) {
    return switch (scalar) {
      case BOOLEAN -> input.readByte() != 0;
      case BYTE -> (long) input.readByte();
      case CHAR -> input.readVarLong();
      case SHORT, INT, LONG -> input.readSignedVarLong();
      case FIXED_LONG -> input.readLong();
      case FLOAT -> Float.intBitsToFloat(input.readInt());
      case DOUBLE -> Double.longBitsToDouble(input.readLong());
      case STRING, BYTES -> input.readBytes();
    };
  }

  private Datum readVariant(List<Member> variants) {
    long tag = input.readVarLong();
    if (tag < 0 || tag >= variants.size()) {
      throw new DecodingException("tag " + tag + " is not below " + variants.size());
    }
    return new Datum.Variant((int) tag, readValue(variants.get((int) tag).schema()));
  }

  /** An element with an empty encoding has a padding byte. */
  private Datum readElement(Schema schema) {
    int previousRemaining = input.getRemaining();
    Datum element = readValue(schema);
    if (input.getRemaining() == previousRemaining) {
      input.readByte();
    }
    return element;
  }

  /** Keys are distinct, so at most one entry has an empty encoding. */
  private Datum readEntries(MapOf map, long entryCount, boolean sharesKeys) {
    if (entryCount < 0 || entryCount > input.getRemaining() + 1L) {
      throw new DecodingException(entryCount + " entries exceed the remaining bytes");
    }
    return readSequence(
        (int) entryCount,
        _ -> {
          DatumReader keyReader = sharesKeys ? this : new DatumReader(root, input);
          return Datum.Sequence.of(keyReader.readValue(map.key()), readValue(map.value()));
        });
  }

  private Datum readInstance(ObjectOf schema, Function<Schema, Datum> contentReader) {
    int header = (int) input.readSignedVarLong();
    if (header < -instances.size()) {
      throw new DecodingException("no object precedes a reference by the distance " + -header);
    }
    if (header < 0) {
      return instances.get(instances.size() + header);
    }
    var instance = new Datum.Instance(header, Datum.Sequence.EMPTY);
    instances.add(instance);
    Schema content = instance.getContentSchema(schema);
    instance.content =
        content instanceof MapOf map
            ? readEntries(map, input.readVarLong(), /* sharesKeys= */ true)
            : contentReader.apply(content);
    return instance;
  }

  private static Datum readSequence(int partCount, IntFunction<Datum> reader) {
    var parts = new ArrayList<Datum>(partCount);
    for (int index = 0; index < partCount; index++) {
      parts.add(reader.apply(index));
    }
    return new Datum.Sequence(parts);
  }
}
