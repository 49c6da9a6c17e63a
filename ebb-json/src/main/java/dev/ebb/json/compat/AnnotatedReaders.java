package dev.ebb.json.compat;

import dev.ebb.json.jackson.ExactValues;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.AnnotationIntrospector;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.std.StdConvertingDeserializer;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.AnnotationIntrospectorPair;
import tools.jackson.databind.introspect.NopAnnotationIntrospector;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.util.Converter;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Reads the stored properties and classes that have {@link JsonDeserialize}. The deserializer that
 * it selects knows neither {@link TypeTags} nor the text forms of {@link ExactValues}, so a value
 * that has one of them is read as its declared type, which restores it exactly.
 */
final class AnnotatedReaders extends AnnotationIntrospectorPair {
  private final AnnotationIntrospector standard;

  private AnnotatedReaders(AnnotationIntrospector standard) {
    super(standard, NopAnnotationIntrospector.instance);
    this.standard = standard;
  }

  static void register(MapperBuilder<?, ?> builder) {
    builder.annotationIntrospector(new AnnotatedReaders(builder.annotationIntrospector()));
  }

  @Override
  public @Nullable Object findDeserializer(MapperConfig<?> config, Annotated annotated) {
    Object definition = standard.findDeserializer(config, annotated);
    if (!annotated.hasAnnotation(JsonDeserialize.class)) {
      return definition;
    }
    JavaType declaredType =
        annotated instanceof AnnotatedMethod setter && setter.getParameterCount() == 1
            ? setter.getParameterType(0)
            : annotated.getType();
    if (annotated instanceof AnnotatedMember && containsMarkedType(declaredType)) {
      return new ReaderFactory(
          annotated,
          declaredType,
          definition,
          standard.findDeserializationConverter(config, annotated));
    }
    return definition != null
            && !containsMarkedType(declaredType)
            && hasMarkedField(declaredType, config)
        ? new ReaderFactory(annotated, declaredType, definition, null)
        : definition;
  }

  private static boolean hasMarkedField(JavaType type, MapperConfig<?> config) {
    return Arrays.stream(type.getRawClass().getDeclaredFields())
        .map(field -> config.getTypeFactory().constructType(field.getGenericType()))
        .anyMatch(AnnotatedReaders::containsMarkedType);
  }

  private static boolean containsMarkedType(@Nullable JavaType type) {
    return type != null
        && (TypeTags.isTaggedType(type)
            || ExactStoredValues.hasTextForm(type)
            || containsMarkedType(type.getKeyType())
            || containsMarkedType(type.getContentType()));
  }

  /**
   * Returns {@code declared} without handlers, and with the container classes of {@code refined}.
   */
  private static JavaType restoreType(
      JavaType declared, JavaType refined, DeserializationContext context) {
    if (declared.isMapLikeType()) {
      return context
          .getTypeFactory()
          .constructSpecializedType(
              declared.withContentType(
                  restoreType(declared.getContentType(), refined.getContentType(), context)),
              refined.getRawClass());
    }
    return declared.isCollectionLikeType()
        ? context.getTypeFactory().constructSpecializedType(declared, refined.getRawClass())
        : declared;
  }

  /** Stands in for the reader until Jackson supplies the property. */
  private static final class ReaderFactory extends ValueDeserializer<Object> {
    private final Annotated member;
    private final JavaType declaredType;
    private final @Nullable Object definition;
    private final @Nullable Object converterDefinition;

    ReaderFactory(
        Annotated member,
        JavaType declaredType,
        @Nullable Object definition,
        @Nullable Object converterDefinition) {
      this.member = member;
      this.declaredType = declaredType;
      this.definition = definition;
      this.converterDefinition = converterDefinition;
    }

    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      JavaType refinedType =
          property != null && member instanceof AnnotatedMember ? property.getType() : declaredType;
      ValueDeserializer<?> custom =
          definition == null ? null : context.deserializerInstance(member, definition);
      if (custom == null && converterDefinition != null) {
        Converter<Object, Object> converter =
            context.converterInstance(member, converterDefinition);
        custom = new StdConvertingDeserializer<>(converter);
      }
      ValueDeserializer<?> annotated =
          custom == null
              ? context.findContextualValueDeserializer(refinedType, property)
              : context.handlePrimaryContextualization(custom, property, refinedType);
      return new Reader(
          annotated,
          restoreType(declaredType, refinedType, context),
          hasCustomSerializer(member.getAnnotation(JsonSerialize.class)));
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      return createContextual(context, null).deserialize(parser, context);
    }

    private static boolean hasCustomSerializer(@Nullable JsonSerialize annotation) {
      return annotation != null
          && (annotation.using() != ValueSerializer.None.class
              || annotation.contentUsing() != ValueSerializer.None.class
              || annotation.converter() != Converter.None.class
              || annotation.contentConverter() != Converter.None.class);
    }
  }

  private static final class Reader extends ValueDeserializer<Object> {
    private final ValueDeserializer<?> annotated;
    private final JavaType declaredType;

    /** A tag then names the serializer's form, which only the annotated reader converts back. */
    private final boolean hasCustomSerializer;

    Reader(ValueDeserializer<?> annotated, JavaType declaredType, boolean hasCustomSerializer) {
      this.annotated = annotated;
      this.declaredType = declaredType;
      this.hasCustomSerializer = hasCustomSerializer;
    }

    @Override
    public @Nullable Object getNullValue(DeserializationContext context) {
      return annotated.getNullValue(context);
    }

    @Override
    public @Nullable Object getAbsentValue(DeserializationContext context) {
      return annotated.getAbsentValue(context);
    }

    @Override
    public @Nullable Object getEmptyValue(DeserializationContext context) {
      return annotated.getEmptyValue(context);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      TokenBuffer value = context.bufferAsCopyOfValue(parser);
      if (!hasMarker(value)) {
        return readAsAnnotated(value, context);
      }
      if (hasCustomSerializer) {
        return readAsAnnotated(TypeTags.removeTags(value, context), context);
      }
      if (containsMarkedType(declaredType)) {
        return context.readValue(value.asParserOnFirstToken(context), declaredType);
      }
      try {
        // The tags are in the fields of a class, and its deserializer may leave those to Jackson.
        return readAsAnnotated(value, context);
      } catch (RuntimeException _) {
        return readAsAnnotated(TypeTags.removeTags(value, context), context);
      }
    }

    private @Nullable Object readAsAnnotated(TokenBuffer value, DeserializationContext context) {
      return annotated.deserialize(value.asParserOnFirstToken(context), context);
    }

    /** The class that the annotation names has type IDs, but the declared one gets a tag. */
    @Override
    public @Nullable Object deserializeWithType(
        JsonParser parser, DeserializationContext context, TypeDeserializer typeDeserializer) {
      TokenBuffer value = context.bufferAsCopyOfValue(parser);
      JsonParser copy = value.asParserOnFirstToken(context);
      return TypeTags.startsWithTag(value) && containsMarkedType(declaredType)
          ? context.readValue(copy, declaredType)
          : annotated.deserializeWithType(copy, context, typeDeserializer);
    }

    private boolean hasMarker(TokenBuffer value) {
      JavaType leafType = declaredType;
      while (leafType.getContentType() != null) {
        leafType = leafType.getContentType();
      }
      try (JsonParser tokens = value.asParser()) {
        for (JsonToken token = tokens.nextToken(); token != null; token = tokens.nextToken()) {
          if (TypeTags.isAtTag(tokens)
              || (ExactStoredValues.hasTextForm(leafType)
                  && ExactStoredValues.isAtTextForm(tokens))) {
            return true;
          }
        }
      }
      return false;
    }
  }
}
