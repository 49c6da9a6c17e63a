package dev.ebb.json.compat;

import dev.ebb.json.jackson.ExactDecimalParser;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.type.WritableTypeId;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DatabindContext;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.deser.jdk.NumberDeserializers;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.jsontype.impl.AsWrapperTypeSerializer;
import tools.jackson.databind.jsontype.impl.StdTypeResolverBuilder;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Keeps the class of a stored value that is declared as {@code Object} or {@code Number}. If JSON
 * would read it back as another class, such as a small {@code Long} as an {@code Integer}, it is
 * wrapped in an object whose one field names the class. Messages never have tags.
 */
final class TypeTags {
  private static final String TAG_PREFIX = "\0class:";

  private TypeTags() {}

  static void register(MapperBuilder<?, ?> builder, ClassLoader classLoader) {
    builder
        .typeFactory(builder.typeFactory().withClassLoader(classLoader))
        .setDefaultTyping(new Typing())
        .addModule(
            new SimpleModule(TypeTags.class.getName())
                .setSerializerModifier(new KeyWriter())
                .addKeyDeserializer(Object.class, new KeyReader())
                .addDeserializer(Object.class, new TagReader<>(Object.class))
                .addDeserializer(Number.class, new TagReader<>(Number.class)));
  }

  static boolean isTagWriter(TypeSerializer serializer) {
    return serializer instanceof TagWriter;
  }

  static boolean isTaggedType(JavaType type) {
    return type.isJavaLangObject() || type.hasRawClass(Number.class);
  }

  /** Returns whether the current token is the tag of a value, or a tagged key. */
  static boolean isAtTag(JsonParser parser) {
    return parser.hasToken(JsonToken.PROPERTY_NAME) && parser.currentName().startsWith(TAG_PREFIX);
  }

  static boolean startsWithTag(TokenBuffer value) {
    try (JsonParser parser = value.asParser()) {
      return parser.nextToken() == JsonToken.START_OBJECT
          && parser.nextToken() != null
          && isAtValueTag(parser);
    }
  }

  /** Returns a copy of {@code value} in which no value and no key has a tag. */
  static TokenBuffer removeTags(TokenBuffer value, DeserializationContext context) {
    try (JsonParser parser = value.asParserOnFirstToken(context)) {
      TokenBuffer copy = context.bufferForInputBuffering(parser);
      copyWithoutTags(parser, copy);
      return copy;
    }
  }

  private static void copyWithoutTags(JsonParser parser, TokenBuffer copy) {
    if (parser.hasToken(JsonToken.START_ARRAY)) {
      copy.writeStartArray();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        copyWithoutTags(parser, copy);
      }
      copy.writeEndArray();
    } else if (!parser.hasToken(JsonToken.START_OBJECT)) {
      copy.copyCurrentEvent(parser);
    } else if (parser.nextName() != null && isAtValueTag(parser)) {
      parser.nextToken();
      copyWithoutTags(parser, copy);
      parser.nextToken();
    } else {
      copy.writeStartObject();
      for (; parser.hasToken(JsonToken.PROPERTY_NAME); parser.nextToken()) {
        String name = parser.currentName();
        copy.writeName(isAtTag(parser) ? name.substring(name.indexOf(' ') + 1) : name);
        parser.nextToken();
        copyWithoutTags(parser, copy);
      }
      copy.writeEndObject();
    }
  }

  private static boolean isAtValueTag(JsonParser parser) {
    return isAtTag(parser) && parser.currentName().indexOf(' ') < 0;
  }

  /** Returns whether JSON would read {@code value} back as another class. */
  static boolean needsTag(Number value) {
    return switch (value) {
      case Integer _ -> false;
      case Long number -> number == number.intValue();
      case Double number -> !Double.isFinite(number);
      case BigInteger number -> number.bitLength() < Long.SIZE;
      case BigDecimal number -> number.scale() == 0 || ExactDecimalParser.fitsDouble(number);
      default -> true;
    };
  }

  /** Returns null if {@code value} needs no tag. */
  private static @Nullable String findTypeName(Object value, Class<?> serializedType) {
    return switch (value) {
      case String _, Boolean _, List<?> _ -> null;
      case Number number when !needsTag(number) -> null;
      case Map<?, ?> map ->
          map.keySet().stream().allMatch(TypeTags::isPlainKey) ? null : getMapTypeName(map);
      case Set<?> _ -> LinkedHashSet.class.getName();
      case Enum<?> _ -> getClassName(value);
      default -> serializedType.getName();
    };
  }

  /** A key that resembles a tag is tagged itself, as is its map, so no input can name a class. */
  private static boolean isPlainKey(Object key) {
    return key instanceof String name && !name.startsWith(TAG_PREFIX);
  }

  private static JavaType parseTag(String tag, DeserializationContext context) {
    return context.getTypeFactory().constructFromCanonical(tag.substring(TAG_PREFIX.length()));
  }

  /** A subclass may fix the type of its keys, which then have no tags. */
  private static String getMapTypeName(Map<?, ?> map) {
    return (map.getClass().getTypeParameters().length == 2 ? Map.class : map.getClass()).getName();
  }

  private static String getClassName(Object value) {
    return (value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass())
        .getName();
  }

  /** Writes an untyped key that is no plain string as its tag, a space, and its usual form. */
  private static final class KeyWriter extends ValueSerializerModifier {
    @Override
    public ValueSerializer<?> modifyKeySerializer(
        SerializationConfig config,
        JavaType type,
        BeanDescription.Supplier description,
        ValueSerializer<?> serializer) {
      if (!type.isJavaLangObject() && !type.hasRawClass(Enum.class)) {
        return serializer;
      }
      return new ValueSerializer<Object>() {
        @Override
        public void serialize(Object key, JsonGenerator generator, SerializationContext context) {
          generator.writeName(
              isPlainKey(key)
                  ? (String) key
                  : TAG_PREFIX + getClassName(key) + ' ' + formatKey(key, context));
        }
      };
    }

    private static String formatKey(Object key, SerializationContext context) {
      try (TokenBuffer buffer = context.bufferForValueConversion()) {
        buffer.writeStartObject();
        context.findKeySerializer(key.getClass(), null).serialize(key, buffer, context);
        try (JsonParser parser = buffer.asParser()) {
          parser.nextToken();
          return parser.nextName();
        }
      }
    }
  }

  private static final class KeyReader extends KeyDeserializer {
    @Override
    public Object deserializeKey(String name, DeserializationContext context) {
      if (isPlainKey(name)) {
        return name;
      }
      int tagLength = name.indexOf(' ');
      return context
          .findKeyDeserializer(parseTag(name.substring(0, tagLength), context), null)
          .deserializeKey(name.substring(tagLength + 1), context);
    }
  }

  private static final class Typing extends StdTypeResolverBuilder {
    /** Jackson calls it for a type that is mapped to another, and the superclass throws. */
    @Override
    public StdTypeResolverBuilder withDefaultImpl(Class<?> defaultClass) {
      return this;
    }

    @Override
    public @Nullable TypeSerializer buildTypeSerializer(
        SerializationContext context, JavaType type, Collection<NamedType> subtypes) {
      return isTaggedType(type) ? new TagWriter() : null;
    }

    @Override
    public @Nullable TypeDeserializer buildTypeDeserializer(
        DeserializationContext context, JavaType type, Collection<NamedType> subtypes) {
      return null;
    }
  }

  private static final class TagWriter extends AsWrapperTypeSerializer {
    TagWriter() {
      super(null, null, null);
    }

    @Override
    public TagWriter forProperty(SerializationContext context, BeanProperty property) {
      return this;
    }

    @Override
    protected void _generateTypeId(DatabindContext context, WritableTypeId tag) {
      Object value = tag.forValue;
      String typeName =
          findTypeName(value, tag.forValueType == null ? value.getClass() : tag.forValueType);
      tag.id = typeName == null ? null : TAG_PREFIX + typeName;
    }
  }

  private static final class TagReader<T> extends ValueDeserializer<T> {
    private final Class<T> type;

    TagReader(Class<T> type) {
      this.type = type;
    }

    @Override
    public @Nullable T deserialize(JsonParser parser, DeserializationContext context) {
      return type.cast(readValue(parser, context));
    }

    private @Nullable Object readValue(JsonParser parser, DeserializationContext context) {
      return switch (parser.currentToken()) {
        case START_OBJECT -> readObject(parser, context);
        case START_ARRAY -> readList(parser, context);
        case VALUE_STRING ->
            type == Number.class ? Double.valueOf(parser.getString()) : parser.getString();
        case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
        case VALUE_NULL -> null;
        default -> NumberDeserializers.NumberDeserializer.instance.deserialize(parser, context);
      };
    }

    private List<@Nullable Object> readList(JsonParser parser, DeserializationContext context) {
      var list = new ArrayList<@Nullable Object>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        list.add(readValue(parser, context));
      }
      return list;
    }

    private Object readObject(JsonParser parser, DeserializationContext context) {
      var map = new LinkedHashMap<String, @Nullable Object>();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        if (name.startsWith(TAG_PREFIX)) {
          Object value = readTaggedValue(parser, parseTag(name, context), context);
          parser.nextToken();
          return value;
        }
        map.put(name, readValue(parser, context));
      }
      return map;
    }

    /** The tag has replaced the type ID that a polymorphic class would have. */
    private static Object readTaggedValue(
        JsonParser parser, JavaType type, DeserializationContext context) {
      return parser.hasToken(JsonToken.VALUE_NULL)
          ? context.readValue(parser, type)
          : context.findContextualValueDeserializer(type, null).deserialize(parser, context);
    }
  }
}
