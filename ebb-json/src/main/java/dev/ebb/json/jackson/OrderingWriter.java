package dev.ebb.json.jackson;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ebb.api.codec.KeyEncoding;
import dev.ebb.api.codec.SinkEncoding;
import dev.ebb.api.codec.UnorderedMap;
import dev.ebb.api.codec.UnorderedSet;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.type.WritableTypeId;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.jsontype.TypeIdResolver;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.jsontype.impl.ClassNameIdResolver;
import tools.jackson.databind.ser.std.StdContainerSerializer;

/**
 * Reorders a container for another serializer. It is no {@link SerializerDecorator}, since Jackson
 * gives the type IDs of a property's elements only to a container's serializer.
 */
abstract class OrderingWriter extends StdContainerSerializer<Object> {
  final ValueSerializer<Object> standard;
  final JavaType type;

  @SuppressWarnings("unchecked") // It gets only values of the type, or copies of them.
  OrderingWriter(ValueSerializer<?> standard, JavaType type) {
    super(type.getRawClass());
    this.standard = (ValueSerializer<Object>) standard;
    this.type = type;
  }

  /** Returns {@code container}, or a copy in the order in which it must be written. */
  abstract Object orderElements(Object container, SerializationContext context);

  abstract OrderingWriter withStandard(ValueSerializer<?> newStandard);

  @Override
  public void serialize(Object container, JsonGenerator generator, SerializationContext context) {
    standard.serialize(orderElements(container, context), generator, context);
  }

  @Override
  public void serializeWithType(
      Object container,
      JsonGenerator generator,
      SerializationContext context,
      TypeSerializer typeSerializer) {
    Object ordered = orderElements(container, context);
    Object typeSource = needsOwnTypeId(container, typeSerializer) ? container : ordered;
    standard.serializeWithType(
        ordered, generator, context, new OriginalTypeWriter(typeSerializer, typeSource));
  }

  /** A copy need not be an instance of the declared class, but equal keys must have equal IDs. */
  private static boolean needsOwnTypeId(Object container, TypeSerializer typeSerializer) {
    return SinkEncoding.isActive()
        || (!KeyEncoding.isActive()
            && typeSerializer.getTypeIdResolver() instanceof ClassNameIdResolver
            && (Modifier.isPublic(container.getClass().getModifiers())
                || container instanceof UnorderedSet
                || container instanceof UnorderedMap));
  }

  @Override
  public void resolve(SerializationContext context) {
    standard.resolve(context);
  }

  @Override
  public ValueSerializer<?> createContextual(
      SerializationContext context, @Nullable BeanProperty property) {
    return withStandard(context.handleSecondaryContextualization(standard, property));
  }

  @Override
  protected StdContainerSerializer<?> _withValueTypeSerializer(TypeSerializer typeSerializer) {
    return standard instanceof StdContainerSerializer<?> container
        ? withStandard(container.withValueTypeSerializer(typeSerializer))
        : this;
  }

  @Override
  public ValueSerializer<?> withFilterId(Object filterId) {
    return withStandard(standard.withFilterId(filterId));
  }

  @Override
  public @Nullable ValueSerializer<?> withIgnoredProperties(Set<String> names) {
    ValueSerializer<?> filtering = standard.withIgnoredProperties(names);
    return filtering == null ? null : withStandard(filtering);
  }

  @Override
  public boolean isEmpty(SerializationContext context, Object container) {
    return standard.isEmpty(context, container);
  }

  @Override
  public boolean hasSingleElement(Object container) {
    return standard instanceof StdContainerSerializer<Object> elements
        && elements.hasSingleElement(container);
  }

  @Override
  public JavaType getContentType() {
    return type.getContentType();
  }

  @Override
  public @Nullable ValueSerializer<?> getContentSerializer() {
    return standard instanceof StdContainerSerializer<?> elements
        ? elements.getContentSerializer()
        : null;
  }

  /** Gives a reordered copy the type ID of its original. */
  private static final class OriginalTypeWriter extends TypeSerializer {
    private final TypeSerializer standard;
    private final Object original;

    OriginalTypeWriter(TypeSerializer standard, Object original) {
      this.standard = standard;
      this.original =
          switch (original) {
            case UnorderedSet<?> _ -> new HashSet<>();
            case UnorderedMap<?, ?> _ -> new HashMap<>();
            default -> original;
          };
    }

    @Override
    public WritableTypeId writeTypePrefix(
        JsonGenerator generator, SerializationContext context, WritableTypeId typeId) {
      typeId.forValue = original;
      return standard.writeTypePrefix(generator, context, typeId);
    }

    @Override
    public WritableTypeId writeTypeSuffix(
        JsonGenerator generator, SerializationContext context, WritableTypeId typeId) {
      return standard.writeTypeSuffix(generator, context, typeId);
    }

    @Override
    public TypeSerializer forProperty(SerializationContext context, BeanProperty property) {
      return new OriginalTypeWriter(standard.forProperty(context, property), original);
    }

    @Override
    public JsonTypeInfo.As getTypeInclusion() {
      return standard.getTypeInclusion();
    }

    @Override
    public String getPropertyName() {
      return standard.getPropertyName();
    }

    @Override
    public TypeIdResolver getTypeIdResolver() {
      return standard.getTypeIdResolver();
    }
  }
}
