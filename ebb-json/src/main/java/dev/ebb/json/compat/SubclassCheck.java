package dev.ebb.json.compat;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.json.jackson.Binding;
import dev.ebb.json.jackson.SerializerDecorator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.jackson.JsonValueSerializer;
import tools.jackson.databind.util.ClassUtil;

/**
 * Rejects a stored value if an instance of a subclass in it would be read back as another class. A
 * creator or a deserializer may restore the class without a type ID, so only a round trip can
 * decide. Values without such an instance are written once, and are not read back.
 */
final class SubclassCheck {
  private record Upcast(Class<?> runtimeClass, Class<?> declaredClass) {}

  /** Aborts a write that meets an upcast while {@link #UPCASTS} is unbound. */
  private static final class UncheckedUpcastException extends JacksonException {
    UncheckedUpcastException(Upcast upcast) {
      super(upcast.runtimeClass().getName());
    }
  }

  private static final ScopedValue<List<Upcast>> UPCASTS = ScopedValue.newInstance();

  private SubclassCheck() {}

  /**
   * Configures a mapper that writes only within {@link #writeValue}. {@code annotatedWrapper} gets
   * each serializer that an annotation selects.
   */
  static void register(
      MapperBuilder<?, ?> builder,
      Class<?> rootType,
      UnaryOperator<ValueSerializer<Object>> annotatedWrapper) {
    SerializerWrapping.register(
        builder,
        (standard, type) ->
            type == null
                ? new UpcastDetector(annotatedWrapper.apply(standard), Object.class, rootType)
                : mayLoseClass(standard, type)
                    ? new UpcastDetector(standard, type.getRawClass(), rootType)
                    : standard);
  }

  /** Jackson's own forms of the JDK's types and of trees are exact, or have their own checks. */
  private static boolean mayLoseClass(ValueSerializer<?> serializer, JavaType type) {
    return Binding.isBeanSerializer(serializer)
        || serializer instanceof JsonValueSerializer
        || type.isTypeOrSubTypeOf(Date.class)
        || !(ClassUtil.isJDKClass(type.getRawClass())
            || type.isContainerType()
            || type.isTypeOrSubTypeOf(JsonNode.class));
  }

  /**
   * Returns the result of {@code writer}.
   *
   * @throws IllegalArgumentException if {@code reader} does not restore a subclass from it
   */
  static <T> byte[] writeValue(T value, Function<T, byte[]> writer, Function<byte[], T> reader) {
    try {
      return writer.apply(value);
    } catch (UncheckedUpcastException _) {
      return writeAndVerify(value, writer, reader);
    }
  }

  static <T> byte[] writeUncheckedValue(T value, Function<T, byte[]> writer) {
    return ScopedValue.where(UPCASTS, new ArrayList<>()).call(() -> writer.apply(value));
  }

  private static <T> byte[] writeAndVerify(
      T value, Function<T, byte[]> writer, Function<byte[], T> reader) {
    var expected = new ArrayList<Upcast>();
    var restored = new ArrayList<Upcast>();
    byte[] json = ScopedValue.where(UPCASTS, expected).call(() -> writer.apply(value));
    try {
      var _ = ScopedValue.where(UPCASTS, restored).call(() -> writer.apply(reader.apply(json)));
    } catch (DecodingException e) {
      throw createFailure(expected.getFirst(), e);
    }
    // The elements of a set may be restored in another order.
    for (Upcast upcast : expected) {
      if (!restored.remove(upcast)) {
        throw createFailure(upcast, null);
      }
    }
    return json;
  }

  private static IllegalArgumentException createFailure(Upcast upcast, @Nullable Throwable cause) {
    return new IllegalArgumentException(
        "cannot store a %1$s that is declared as %2$s, since its class would be lost; declare it as %1$s, or add @JsonTypeInfo"
            .formatted(upcast.runtimeClass().getName(), upcast.declaredClass().getName()),
        cause);
  }

  /** Removes itself once Jackson supplies the property, and so the declared class. */
  private static final class UpcastDetector extends SerializerDecorator {
    private final Class<?> writtenClass;
    private final Class<?> rootType;

    UpcastDetector(ValueSerializer<?> standard, Class<?> writtenClass, Class<?> rootType) {
      super(standard);
      this.writtenClass = writtenClass;
      this.rootType = rootType;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new UpcastDetector(standard, writtenClass, rootType);
    }

    @Override
    public ValueSerializer<?> createContextual(
        SerializationContext context, @Nullable BeanProperty property) {
      JavaType declaredType =
          property == null ? context.constructType(rootType) : property.getType();
      while (declaredType.getContentType() != null
          && !declaredType.isTypeOrSuperTypeOf(writtenClass)) {
        declaredType = declaredType.getContentType();
      }
      Class<?> declaredClass = declaredType.getRawClass();
      ValueSerializer<?> standard = context.handleSecondaryContextualization(_delegatee, property);
      boolean isExact =
          declaredType.isFinal()
              || declaredType.isEnumType()
              || (Binding.isBeanSerializer(standard)
                  && (declaredClass == Object.class || declaredClass == writtenClass));
      return isExact ? standard : new UpcastRecorder(standard, declaredClass);
    }
  }

  private static final class UpcastRecorder extends SerializerDecorator {
    private final Class<?> declaredClass;
    private final Class<?> defaultClass;

    UpcastRecorder(ValueSerializer<?> standard, Class<?> declaredClass) {
      super(standard);
      this.declaredClass = declaredClass;
      JsonDeserialize annotation = declaredClass.getAnnotation(JsonDeserialize.class);
      defaultClass = annotation == null ? declaredClass : annotation.as();
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new UpcastRecorder(standard, declaredClass);
    }

    @Override
    public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
      recordUpcast(value);
      super.serialize(value, generator, context);
    }

    /** A type ID keeps the class, but a custom serializer need not write one. */
    @Override
    public void serializeWithType(
        Object value,
        JsonGenerator generator,
        SerializationContext context,
        TypeSerializer typeSerializer) {
      if (!Binding.isBeanSerializer(_delegatee)) {
        recordUpcast(value);
      }
      if (TypeTags.isTagWriter(typeSerializer) && !supportsTypeIds(_delegatee)) {
        super.serialize(value, generator, context);
      } else {
        super.serializeWithType(value, generator, context, typeSerializer);
      }
    }

    private static boolean supportsTypeIds(ValueSerializer<?> serializer) {
      return Arrays.stream(serializer.getClass().getMethods())
          .anyMatch(
              method ->
                  method.getName().equals("serializeWithType")
                      && method.getDeclaringClass() != ValueSerializer.class);
    }

    private void recordUpcast(Object value) {
      if (declaredClass.isInstance(value)
          && value.getClass() != declaredClass
          && value.getClass() != defaultClass) {
        var upcast = new Upcast(value.getClass(), declaredClass);
        UPCASTS.orElseThrow(() -> new UncheckedUpcastException(upcast)).add(upcast);
      }
    }
  }
}
