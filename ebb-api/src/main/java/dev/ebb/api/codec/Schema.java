package dev.ebb.api.codec;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The structure of a codec's bytes. The engine stores it, and converts the values that an earlier
 * version of a pipeline wrote.
 */
public sealed interface Schema {
  /** A value without parts. */
  enum Scalar implements Schema {
    BOOLEAN,
    BYTE,
    CHAR,
    SHORT,
    INT,
    LONG,
    /** What {@link Encoder#writeLong} writes. */
    FIXED_LONG,
    FLOAT,
    DOUBLE,
    STRING,
    /** What {@link Encoder#writeBytes} writes. */
    BYTES
  }

  /** A field of a record, a subtype of a sealed interface, or a constant of an enum. */
  record Member(String name, Schema schema) {}

  /** All of {@code fields}, in order. */
  record RecordOf(String typeName, List<Member> fields) implements Schema {}

  /** The index of one of {@code variants}, then its value. */
  record UnionOf(String typeName, List<Member> variants) implements Schema {}

  /** See {@link Codecs#ofNullable}. */
  record NullableOf(Schema value) implements Schema {}

  /** See {@link Codecs#ofList}. */
  record ListOf(Schema element) implements Schema {}

  /** See {@link Codecs#ofMap}. */
  record MapOf(Schema key, Schema value) implements Schema {}

  /** A recursive use of the record or union {@code typeName}. */
  record Reference(String typeName) implements Schema {}

  /**
   * A length, then a value in a format that reads its own earlier forms, such as JSON.
   *
   * @param fieldTypes the type of each field by its name, as far as the format knows them
   */
  record Document(Map<String, String> fieldTypes) implements Schema {}

  /** Bytes that only their codec understands. A value that contains them cannot be converted. */
  record Opaque() implements Schema {}

  /**
   * An object that a value may reach more than once. It starts with a signed varint. A negative one
   * refers to the object that began that many objects earlier. Any other is a kind, such as the
   * order of a set, and {@code content} follows.
   *
   * @param containerName the declared collection or map, such as {@code List}, or else empty
   */
  record ObjectOf(String containerName, Schema content) implements Schema {
    /** An instance of the declared class. */
    public static final int DECLARED_KIND = 0;

    /** An instance of a subclass, for which a {@link Dynamic} replaces the content. */
    public static final int SUBCLASS_KIND = 1;

    /** A converted object, which is never stored. A bit set of its added fields comes first. */
    public static final int CONVERTED_KIND = 63;
  }

  /** A value of the JDK's class {@code typeName}, such as a time or a decimal. */
  record BuiltIn(String typeName) implements Schema {}

  /**
   * A value that names its own class and fields, such as one that is declared as Object.
   *
   * @param declaredType is neither stored nor compared for equality, since it changes no bytes
   */
  record Dynamic(DeclaredType declaredType) implements Schema {
    public Dynamic() {
      this(DeclaredType.UNKNOWN);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Dynamic;
    }

    @Override
    public int hashCode() {
      return 0;
    }

    /** Returns a union with the same encoding. */
    public UnionOf getVariants() {
      return DynamicCodec.VARIANTS;
    }
  }

  /** A statement about {@code value}, which adds no bytes. */
  sealed interface Annotated extends Schema {
    Schema value();
  }

  /** The schema of a member that other versions may know by one of {@code aliases}. */
  record Aliased(Schema value, List<String> aliases) implements Annotated {}

  /** The schema of a field that tools must not display. */
  record Hidden(Schema value) implements Annotated {}

  /** See {@link Codecs#declareCanonical}. */
  record Canonical(Schema value) implements Annotated {}

  /** Returns the schemas directly within this one. */
  default List<Schema> listChildren() {
    return switch (this) {
      case RecordOf(_, List<Member> fields) -> fields.stream().map(Member::schema).toList();
      case UnionOf(_, List<Member> variants) -> variants.stream().map(Member::schema).toList();
      case NullableOf(Schema value) -> List.of(value);
      case ListOf(Schema element) -> List.of(element);
      case MapOf(Schema key, Schema value) -> List.of(key, value);
      case ObjectOf(_, Schema content) -> List.of(content);
      case Annotated annotated -> List.of(annotated.value());
      case Scalar _, Reference _, Document _, Opaque _, BuiltIn _, Dynamic _ -> List.of();
    };
  }

  /** Returns this schema and all schemas within it, each before its children. */
  default Stream<Schema> streamParts() {
    return Stream.concat(Stream.of(this), listChildren().stream().flatMap(Schema::streamParts));
  }
}
