package dev.ebb.runtime.schema;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Converts a {@link Datum} to another schema. */
@FunctionalInterface
interface Converter {
  /** An object that several fields share, and the type that one of them now declares. */
  record SharedUse(Datum.Instance instance, String typeName) {}

  /** Converts {@code datum}. The {@code results} so far keep shared objects shared. */
  Datum convert(Datum datum, Map<SharedUse, Datum> results);

  static Converter ofIdentity() {
    return (datum, _) -> datum;
  }

  /** Converts each part of a list, or the value of a nullable schema. */
  static Converter ofElements(Converter element) {
    return (datum, results) -> {
      var converted = new ArrayList<Datum>(datum.getParts().size());
      for (Datum part : datum.getParts()) {
        converted.add(element.convert(part, results));
      }
      return new Datum.Sequence(converted);
    };
  }

  static Converter ofMap(Converter key, Converter value) {
    return ofElements(ofRecord(List.of(ofPart(0, key), ofPart(1, value))));
  }

  /** Each of {@code fields} computes its field from the whole input. */
  static Converter ofRecord(List<Converter> fields) {
    return (datum, results) -> {
      var converted = new ArrayList<Datum>(fields.size());
      for (Converter field : fields) {
        converted.add(field.convert(datum, results));
      }
      return new Datum.Sequence(converted);
    };
  }

  static Converter ofPart(int index, Converter part) {
    return (datum, results) -> part.convert(datum.getParts().get(index), results);
  }

  /** Passes the value of a variant to the converter at its tag. */
  static Converter fromVariant(List<Converter> variants) {
    return (datum, results) -> {
      var variant = (Datum.Variant) datum;
      return variants.get(variant.tag()).convert(variant.value(), results);
    };
  }

  static Converter fromOnlyVariant(int tag, Converter value, Converter failure) {
    return (datum, results) -> {
      var variant = (Datum.Variant) datum;
      return (variant.tag() == tag ? value : failure).convert(variant.value(), results);
    };
  }

  static Converter toVariant(int tag, Converter value) {
    return (datum, results) -> new Datum.Variant(tag, value.convert(datum, results));
  }

  static Converter fromNullable(Converter value, Converter nullFailure) {
    return (datum, results) ->
        (datum.getParts().isEmpty() ? nullFailure : ofPart(0, value)).convert(datum, results);
  }

  static Converter ofInstance(String typeName, Converter content, BitSet addedFields) {
    return (datum, results) -> {
      var instance = (Datum.Instance) datum;
      var converted = new Datum.Instance(instance.kind, instance.content);
      Datum earlier = results.putIfAbsent(new SharedUse(instance, typeName), converted);
      if (earlier == null && instance.kind != Schema.ObjectOf.SUBCLASS_KIND) {
        converted.content = content.convert(instance.content, results);
        converted.addedFields.or(addedFields);
      }
      return earlier == null ? converted : earlier;
    };
  }

  static Converter toInstance(Converter content) {
    return (datum, results) ->
        new Datum.Instance(Schema.ObjectOf.DECLARED_KIND, content.convert(datum, results));
  }

  /** A type without identity has no subclasses, and cannot contain itself. */
  static Converter fromInstance(String typeName, Converter content) {
    Converter failure = ofFailure(typeName + " cannot hold an instance of a subclass, or a cycle");
    return (datum, results) -> {
      var instance = (Datum.Instance) datum;
      var use = new SharedUse(instance, "");
      boolean fits =
          instance.kind != Schema.ObjectOf.SUBCLASS_KIND && results.put(use, datum) == null;
      Datum converted = (fits ? content : failure).convert(instance.content, results);
      results.remove(use);
      return converted;
    };
  }

  static Converter ofFailure(String reason) {
    return (_, _) -> {
      throw new DecodingException("cannot read a value of an earlier version: " + reason);
    };
  }
}
