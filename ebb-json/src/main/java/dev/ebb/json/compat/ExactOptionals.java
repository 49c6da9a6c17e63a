package dev.ebb.json.compat;

import dev.ebb.json.jackson.SerializerDecorator;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.type.WritableTypeId;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.deser.jdk.AtomicReferenceDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.ext.jdk8.Jdk8OptionalDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalDoubleDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalIntDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalLongDeserializer;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.module.SimpleDeserializers;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.type.ArrayType;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;
import tools.jackson.databind.type.ReferenceType;

/**
 * Distinguishes the stored optionals and atomic references that Jackson writes identically. JSON's
 * null keeps the meaning that Jackson reads it with, so earlier state is unaffected, and the other
 * values get markers.
 */
final class ExactOptionals {
  private static final String NULL_MARKER = "\0optional:null";
  private static final String EMPTY_MARKER = "\0optional:empty";
  private static final Map<Class<?>, ValueDeserializer<?>> PRIMITIVE_READERS =
      Map.of(
          OptionalInt.class,
          new OptionalIntDeserializer(),
          OptionalLong.class,
          new OptionalLongDeserializer(),
          OptionalDouble.class,
          new OptionalDoubleDeserializer());

  private ExactOptionals() {}

  static JacksonModule createModule() {
    return new SimpleModule(ExactOptionals.class.getName())
        .setSerializerModifier(new WriterModifier())
        .setDeserializers(new ReaderFactory());
  }

  private static boolean isOptional(JavaType type) {
    return type.hasRawClass(Optional.class)
        || type.hasRawClass(AtomicReference.class)
        || PRIMITIVE_READERS.containsKey(type.getRawClass());
  }

  /** Returns whether Jackson reads JSON's null as an instance of {@code type}. */
  private static boolean hasNullObject(JavaType type) {
    return isOptional(type) || type.hasRawClass(JsonNode.class);
  }

  private static final class WriterModifier extends ValueSerializerModifier {
    @Override
    public List<BeanPropertyWriter> changeProperties(
        SerializationConfig config,
        BeanDescription.Supplier description,
        List<BeanPropertyWriter> properties) {
      for (BeanPropertyWriter property : properties) {
        if (isOptional(property.getType()) && !hasCustomForm(property)) {
          property.assignNullSerializer(new NullWriter());
        }
      }
      return properties;
    }

    @Override
    public ValueSerializer<?> modifySerializer(
        SerializationConfig config,
        BeanDescription.Supplier description,
        ValueSerializer<?> standard) {
      JavaType type = description.getType();
      return isOptional(type)
          ? new Writer(standard, hasNullObject(type.containedTypeOrUnknown(0)))
          : standard;
    }

    @Override
    public ValueSerializer<?> modifyArraySerializer(
        SerializationConfig config,
        ArrayType type,
        BeanDescription.Supplier description,
        ValueSerializer<?> standard) {
      return addElementCheck(standard, type);
    }

    @Override
    public ValueSerializer<?> modifyCollectionSerializer(
        SerializationConfig config,
        CollectionType type,
        BeanDescription.Supplier description,
        ValueSerializer<?> standard) {
      return addElementCheck(standard, type);
    }

    @Override
    public ValueSerializer<?> modifyMapSerializer(
        SerializationConfig config,
        MapType type,
        BeanDescription.Supplier description,
        ValueSerializer<?> standard) {
      return addElementCheck(standard, type);
    }

    private static ValueSerializer<?> addElementCheck(ValueSerializer<?> standard, JavaType type) {
      return hasNullObject(type.getContentType()) ? new ElementCheck(standard, type) : standard;
    }

    /** A custom deserializer would not recognize the marker. */
    private static boolean hasCustomForm(BeanPropertyWriter property) {
      JsonDeserialize annotation = property.getAnnotation(JsonDeserialize.class);
      return property.hasNullSerializer()
          || (annotation != null && annotation.using() != ValueDeserializer.None.class);
    }
  }

  /** Jackson applies no deserializer modifier to optionals. */
  private static final class ReaderFactory extends SimpleDeserializers {
    @Override
    public @Nullable ValueDeserializer<?> findReferenceDeserializer(
        ReferenceType type,
        DeserializationConfig config,
        BeanDescription.Supplier description,
        TypeDeserializer contentTypeReader,
        ValueDeserializer<?> contentReader) {
      if (type.hasRawClass(Optional.class)) {
        return new Reader(
            new Jdk8OptionalDeserializer(type, null, contentTypeReader, contentReader));
      }
      if (type.hasRawClass(AtomicReference.class)) {
        return new Reader(
            new AtomicReferenceDeserializer(type, null, contentTypeReader, contentReader));
      }
      ValueDeserializer<?> standard = PRIMITIVE_READERS.get(type.getRawClass());
      return standard == null ? null : new Reader(standard);
    }
  }

  private static final class NullWriter extends ValueSerializer<Object> {
    @Override
    public void serialize(
        @Nullable Object value, JsonGenerator generator, SerializationContext context) {
      generator.writeString(NULL_MARKER);
    }
  }

  /** Rejects a null element, for which Jackson has no serializer by type. */
  private static final class ElementCheck extends SerializerDecorator {
    private final JavaType containerType;

    ElementCheck(ValueSerializer<?> standard, JavaType containerType) {
      super(standard);
      this.containerType = containerType;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new ElementCheck(standard, containerType);
    }

    @Override
    public void serialize(Object container, JsonGenerator generator, SerializationContext context) {
      Collection<?> elements =
          switch (container) {
            case Map<?, ?> map -> map.values();
            case Object[] array -> Arrays.asList(array);
            default -> (Collection<?>) container;
          };
      for (Object element : elements) {
        if (element == null) {
          throw new IllegalArgumentException(
              "cannot store a null element in " + containerType.toCanonical());
        }
      }
      super.serialize(container, generator, context);
    }
  }

  private static final class Writer extends SerializerDecorator {
    private final boolean needsEmptyMarker;

    Writer(ValueSerializer<?> standard, boolean needsEmptyMarker) {
      super(standard);
      this.needsEmptyMarker = needsEmptyMarker;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new Writer(standard, needsEmptyMarker);
    }

    @Override
    public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
      Object content =
          switch (value) {
            case Optional<?> optional -> optional.orElse(null);
            case AtomicReference<?> _ when value.getClass() != AtomicReference.class ->
                throw new IllegalArgumentException(
                    "cannot store a " + value.getClass().getName() + " as an AtomicReference");
            case AtomicReference<?> reference -> reference.get();
            default -> value;
          };
      if (NULL_MARKER.equals(content) || EMPTY_MARKER.equals(content)) {
        throw new IllegalArgumentException(
            "cannot store an %s of the reserved string %s"
                .formatted(value.getClass().getSimpleName(), content));
      }
      if (content == null && needsEmptyMarker && !isUnwrappingSerializer()) {
        generator.writeString(EMPTY_MARKER);
      } else {
        super.serialize(value, generator, context);
      }
    }

    @Override
    public void serializeWithType(
        Object value,
        JsonGenerator generator,
        SerializationContext context,
        TypeSerializer typeSerializer) {
      if (!TypeTags.isTagWriter(typeSerializer)) {
        super.serializeWithType(value, generator, context, typeSerializer);
        return;
      }
      WritableTypeId tag =
          typeSerializer.writeTypePrefix(
              generator, context, typeSerializer.typeId(value, JsonToken.VALUE_EMBEDDED_OBJECT));
      serialize(value, generator, context);
      typeSerializer.writeTypeSuffix(generator, context, tag);
    }
  }

  private static final class Reader extends DelegatingDeserializer {
    Reader(ValueDeserializer<?> standard) {
      super(standard);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Reader(standard);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      if (hasMarker(parser, NULL_MARKER)) {
        // For getNullValue: within a buffered object, context.getParser() is another parser.
        context.setAttribute(Reader.class, parser);
        return null;
      }
      if (hasMarker(parser, EMPTY_MARKER)) {
        return _delegatee instanceof AtomicReferenceDeserializer
            ? new AtomicReference<>()
            : Optional.empty();
      }
      return super.deserialize(parser, context);
    }

    /** Jackson also calls this method when {@link #deserialize} has returned null. */
    @Override
    public @Nullable Object getNullValue(DeserializationContext context) {
      return context.getAttribute(Reader.class) instanceof JsonParser parser
              && hasMarker(parser, NULL_MARKER)
          ? null
          : super.getNullValue(context);
    }

    private static boolean hasMarker(JsonParser parser, String marker) {
      return parser.hasToken(JsonToken.VALUE_STRING) && marker.equals(parser.getString());
    }
  }
}
