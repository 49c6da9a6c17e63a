package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Schema;
import java.util.BitSet;
import java.util.List;

/** An encoded value as its {@link Schema} describes it, without the pipeline's classes. */
public sealed interface Datum {
  /**
   * A value without parts.
   *
   * @param value a {@code Long} for each integral scalar, {@link Bytes} for a string or a document,
   *     or else the Java value
   */
  record Leaf(Object value) implements Datum {}

  /**
   * A record's fields, a list's elements, a map's entries, an entry's key and value, or what a
   * nullable schema holds.
   */
  record Sequence(List<Datum> parts) implements Datum {
    static final Sequence EMPTY = new Sequence(List.of());

    static Sequence of(Datum... parts) {
      return new Sequence(List.of(parts));
    }
  }

  /** A value of a union. */
  record Variant(int tag, Datum value) implements Datum {}

  /** A {@link Schema.ObjectOf}. It may occur several times in a value, and within itself. */
  final class Instance implements Datum {
    final int kind;
    Datum content;

    /** The indexes of the fields that a conversion has added. */
    final BitSet addedFields = new BitSet(0);

    Instance(int kind, Datum content) {
      this.kind = kind;
      this.content = content;
    }

    public Datum getContent() {
      return content;
    }

    public Schema getContentSchema(Schema.ObjectOf declared) {
      return kind == Schema.ObjectOf.SUBCLASS_KIND ? new Schema.Dynamic() : declared.content();
    }
  }

  /** Returns a copy of this acyclic value that shares no {@link Instance} with it. */
  default Datum copyTree() {
    return switch (this) {
      case Leaf _ -> this;
      case Sequence(List<Datum> parts) ->
          new Sequence(parts.stream().map(Datum::copyTree).toList());
      case Variant(int tag, Datum value) -> new Variant(tag, value.copyTree());
      case Instance instance -> new Instance(instance.kind, instance.content.copyTree());
    };
  }

  /** Returns the parts of a {@link Sequence}. */
  default List<Datum> getParts() {
    return ((Sequence) this).parts;
  }
}
