package dev.ebb.api.codec;

import dev.ebb.api.codec.Schema.Dynamic;
import dev.ebb.api.codec.Schema.Hidden;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.ObjectOf;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.Scalar;
import dev.ebb.api.codec.Schema.UnionOf;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Schema.Dynamic}: a value whose class is known only at run time. */
@SuppressWarnings("EnumOrdinal") // It is the tag.
record DynamicCodec(String path, DynamicClasses classes) implements Codec<@Nullable Object> {
  /** The tags before those of {@link BuiltInType#ALL}. */
  enum Tag {
    NULL,
    HIDDEN,
    COLLECTION,
    MAP,
    ARRAY,
    ENUM,
    OBJECT,
    ADAPTED;

    Schema getSchema() {
      var any = new Dynamic();
      return switch (this) {
        case NULL -> new RecordOf("", List.of());
        case HIDDEN -> new Hidden(any);
        case COLLECTION -> new ObjectOf("Collection", new ListOf(any));
        case MAP -> new ObjectOf("Map", new MapOf(any, any));
        case ARRAY -> prependClass(new ObjectOf("array", new ListOf(any)));
        case ENUM -> prependClass(Scalar.STRING);
        case OBJECT -> prependClass(new ObjectOf("", new MapOf(Scalar.STRING, any)));
        case ADAPTED -> prependClass(any);
      };
    }

    private static Schema prependClass(Schema value) {
      return new RecordOf(
          "", List.of(new Member("class", Scalar.STRING), new Member("value", value)));
    }
  }

  private static final List<Tag> TAGS = List.of(Tag.values());

  static final UnionOf VARIANTS =
      new UnionOf(
          "Object",
          Stream.concat(
                  TAGS.stream().map(tag -> new Member(tag.name(), tag.getSchema())),
                  BuiltInType.ALL.stream()
                      .map(type -> new Member(type.type().getName(), type.schema())))
              .toList());

  /** The index in {@link BuiltInType#ALL}, or -1. */
  private static final ClassValue<Integer> BUILT_IN_INDEXES =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          return BuiltInType.findType(type).map(BuiltInType.ALL::indexOf).orElse(-1);
        }
      };

  static void writeTag(Tag tag, Encoder encoder) {
    Primitives.writeTag(tag.ordinal(), encoder);
  }

  @Override
  public void encode(@Nullable Object value, Encoder encoder) {
    if (value == null) {
      writeTag(Tag.NULL, encoder);
      return;
    }
    if (hasUnstoredIdentity(value)) {
      ObjectTable.of(encoder).requireSingleUse(value, path);
    }
    int builtInIndex = BUILT_IN_INDEXES.get(value.getClass());
    if (builtInIndex >= 0) {
      Primitives.writeTag(TAGS.size() + builtInIndex, encoder);
      BuiltInType.ALL.get(builtInIndex).codec().encode(value, encoder);
      return;
    }
    Class<?> type = value.getClass();
    ClassHints.Adapter adapter = classes.findAdapter(type).orElse(null);
    if (value instanceof Enum<?> constant) {
      writeClass(Tag.ENUM, constant.getDeclaringClass(), encoder);
      Codecs.STRING.encode(constant.name(), encoder);
    } else if (value instanceof Collection) {
      writeTag(Tag.COLLECTION, encoder);
      writeObject(Collection.class, value, encoder);
    } else if (value instanceof Map) {
      writeTag(Tag.MAP, encoder);
      writeObject(Map.class, value, encoder);
    } else if (adapter != null) {
      writeClass(Tag.ADAPTED, adapter.type(), encoder);
      encode(adapter.toStored().apply(value), encoder);
    } else {
      writeClass(type.isArray() ? Tag.ARRAY : Tag.OBJECT, type, encoder);
      writeObject(type, value, encoder);
    }
  }

  @Override
  public @Nullable Object decode(Decoder decoder) {
    int tag = Primitives.readTag(VARIANTS.variants().size(), "tag of an untyped value", decoder);
    if (tag >= TAGS.size()) {
      return BuiltInType.ALL.get(tag - TAGS.size()).codec().decode(decoder);
    }
    return switch (TAGS.get(tag)) {
      case NULL -> null;
      case HIDDEN -> decode(decoder);
      case COLLECTION -> readObject(Collection.class, decoder);
      case MAP -> readObject(Map.class, decoder);
      case ARRAY, OBJECT -> readObject(readClass(decoder), decoder);
      case ENUM -> findConstant(readClass(decoder), Codecs.STRING.decode(decoder));
      case ADAPTED ->
          classes.findAdapter(readClass(decoder)).orElseThrow().fromStored().apply(decode(decoder));
    };
  }

  /** These are mutable and have no {@code equals}, but no header for a reference either. */
  private static boolean hasUnstoredIdentity(Object value) {
    return value instanceof AtomicReference
        || value instanceof AtomicLong
        || value instanceof AtomicInteger
        || value instanceof AtomicBoolean
        || value instanceof StringBuilder;
  }

  private void writeObject(Class<?> type, Object value, Encoder encoder) {
    ObjectTable.of(encoder).enterLevel(path);
    createObjectCodec(type).encode(value, encoder);
    ObjectTable.of(encoder).exitLevel();
  }

  private Object readObject(Class<?> type, Decoder decoder) {
    ObjectTable.of(decoder).enterLevel(path);
    Object value = createObjectCodec(type).decode(decoder);
    ObjectTable.of(decoder).exitLevel();
    return value;
  }

  private ObjectCodec createObjectCodec(Class<?> type) {
    return new ObjectCodec(path, classes.getContent(type, path), FunctionCodec.eraseType(this));
  }

  private static void writeClass(Tag tag, Class<?> type, Encoder encoder) {
    writeTag(tag, encoder);
    Codecs.STRING.encode(type.getName(), encoder);
  }

  private Class<?> readClass(Decoder decoder) {
    return classes.loadClass(Codecs.STRING.decode(decoder));
  }

  private static Object findConstant(Class<?> type, String name) {
    return Stream.ofNullable(type.getEnumConstants())
        .<Object>flatMap(Arrays::stream)
        .filter(constant -> ((Enum<?>) constant).name().equals(name))
        .findFirst()
        .orElseThrow(() -> new DecodingException(type.getName() + " has no constant " + name));
  }
}
