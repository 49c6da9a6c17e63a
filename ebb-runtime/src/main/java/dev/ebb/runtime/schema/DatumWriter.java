package dev.ebb.runtime.schema;

import dev.ebb.api.codec.BuiltInType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.MapHeader;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes a {@link Datum}. */
final class DatumWriter {
  private final ResolvedSchema root;
  private final Encoder output = new Encoder();
  private final Map<Datum.Instance, Integer> indexesByInstance = new HashMap<>();

  private DatumWriter(ResolvedSchema root) {
    this.root = root;
  }

  static Bytes encodeDatum(ResolvedSchema root, Datum datum) {
    var writer = new DatumWriter(root);
    writer.writeValue(root.getSchema(), datum);
    return writer.output.asBytes();
  }

  private void writeValue(Schema schema, Datum datum) {
    switch (schema) {
      case Scalar scalar -> writeScalar(scalar, ((Datum.Leaf) datum).value());
      case RecordOf(_, List<Member> fields) -> {
        for (int index = 0; index < fields.size(); index++) {
          writeValue(fields.get(index).schema(), datum.getParts().get(index));
        }
      }
      case UnionOf(_, List<Member> variants) -> {
        var variant = (Datum.Variant) datum;
        output.writeVarLong(variant.tag());
        writeValue(variants.get(variant.tag()).schema(), variant.value());
      }
      case NullableOf(Schema value) -> {
        output.writeByte(datum.getParts().size());
        if (!datum.getParts().isEmpty()) {
          writeValue(value, datum.getParts().getFirst());
        }
      }
      case ListOf(Schema element) -> writeElements(element, datum.getParts());
      case MapOf map -> {
        MapHeader.writeHeader(datum.getParts().size(), MapHeader.hasObjects(map.key()), output);
        writeEntries(map, datum.getParts());
      }
      case ObjectOf object -> writeInstance(object, (Datum.Instance) datum);
      case BuiltIn builtIn ->
          BuiltInType.of(builtIn).codec().encode(((Datum.Leaf) datum).value(), output);
      case Dynamic dynamic -> writeValue(dynamic.getVariants(), datum);
      case Reference _, Annotated _ -> writeValue(root.resolvePart(schema), datum);
      case Document _ -> writeValue(Scalar.BYTES, datum);
      case Opaque _ ->
          throw new IllegalArgumentException("only its custom codec can write a value");
    }
  }

  private void writeScalar(Scalar scalar, Object value) {
    switch (scalar) {
      case BOOLEAN -> output.writeByte((boolean) value ? 1 : 0);
      case BYTE -> output.writeByte(((Long) value).intValue());
      case CHAR -> output.writeVarLong((long) value);
      case SHORT, INT, LONG -> output.writeSignedVarLong((long) value);
      case FIXED_LONG -> output.writeLong((long) value);
      case FLOAT -> output.writeInt(Float.floatToRawIntBits((float) value));
      case DOUBLE -> output.writeLong(Double.doubleToRawLongBits((double) value));
      case STRING, BYTES -> output.writeBytes((Bytes) value);
    }
  }

  /** An element with an empty encoding gets a padding byte. */
  private void writeElements(Schema schema, List<Datum> elements) {
    output.writeVarLong(elements.size());
    for (Datum element : elements) {
      int previousSize = output.getSize();
      writeValue(schema, element);
      if (output.getSize() == previousSize) {
        output.writeByte(0);
      }
    }
  }

  private void writeEntries(MapOf map, List<Datum> entries) {
    for (Datum entry : entries) {
      writeValue(map.key(), entry.getParts().getFirst());
      writeValue(map.value(), entry.getParts().getLast());
    }
  }

  private void writeInstance(ObjectOf schema, Datum.Instance instance) {
    int instanceCount = indexesByInstance.size();
    Integer earlierIndex = indexesByInstance.putIfAbsent(instance, instanceCount);
    if (earlierIndex != null) {
      output.writeSignedVarLong((long) earlierIndex - instanceCount);
    } else {
      if (instance.addedFields.isEmpty()) {
        output.writeSignedVarLong(instance.kind);
      } else {
        output.writeSignedVarLong(ObjectOf.CONVERTED_KIND);
        output.writeBytes(Bytes.wrap(instance.addedFields.toByteArray()));
      }
      Schema content = instance.getContentSchema(schema);
      if (content instanceof MapOf map) {
        output.writeVarLong(instance.content.getParts().size());
        writeEntries(map, instance.content.getParts());
      } else {
        writeValue(content, instance.content);
      }
    }
  }
}
