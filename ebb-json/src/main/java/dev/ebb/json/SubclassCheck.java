package dev.ebb.json;

import dev.ebb.api.codec.DecodingException;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.bean.BeanSerializerBase;
import tools.jackson.databind.ser.impl.UnknownSerializer;
import tools.jackson.databind.ser.std.DelegatingSerializer;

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

  /** Returns a module for a mapper that writes only within {@link #writeValue}. */
  static JacksonModule createModule(Class<?> rootType) {
    var modifier =
        new ValueSerializerModifier() {
          @Override
          public ValueSerializer<?> modifySerializer(
              SerializationConfig config,
              BeanDescription.Supplier description,
              ValueSerializer<?> standard) {
            return isBeanSerializer(standard) || description.getType().isTypeOrSubTypeOf(Date.class)
                ? new UpcastDetector(
                    standard, description.getBeanClass(), config.constructType(rootType))
                : standard;
          }
        };
    return new SimpleModule(SubclassCheck.class.getName()).setSerializerModifier(modifier);
  }

  /** Returns whether {@code serializer} writes the properties of one class, if there are any. */
  static boolean isBeanSerializer(ValueSerializer<?> serializer) {
    return serializer instanceof BeanSerializerBase || serializer instanceof UnknownSerializer;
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
  private static final class UpcastDetector extends DelegatingSerializer {
    private final Class<?> runtimeClass;
    private final JavaType rootType;

    UpcastDetector(ValueSerializer<?> standard, Class<?> runtimeClass, JavaType rootType) {
      super(standard);
      this.runtimeClass = runtimeClass;
      this.rootType = rootType;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new UpcastDetector(standard, runtimeClass, rootType);
    }

    @Override
    public ValueSerializer<?> createContextual(
        SerializationContext context, @Nullable BeanProperty property) {
      JavaType declaredType = property == null ? rootType : property.getType();
      while (declaredType.getContentType() != null) {
        declaredType = declaredType.getContentType();
      }
      ValueSerializer<?> standard = context.handleSecondaryContextualization(_delegatee, property);
      return needsCheck(declaredType.getRawClass())
          ? new UpcastRecorder(standard, new Upcast(runtimeClass, declaredType.getRawClass()))
          : standard;
    }

    private boolean needsCheck(Class<?> declaredClass) {
      JsonDeserialize annotation = declaredClass.getAnnotation(JsonDeserialize.class);
      return declaredClass != runtimeClass
          && declaredClass != Object.class
          && declaredClass.isAssignableFrom(runtimeClass)
          && (annotation == null || annotation.as() != runtimeClass);
    }
  }

  /** Does not override {@code serializeWithType}, since a type ID keeps the class. */
  private static final class UpcastRecorder extends DelegatingSerializer {
    private final Upcast upcast;

    UpcastRecorder(ValueSerializer<?> standard, Upcast upcast) {
      super(standard);
      this.upcast = upcast;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new UpcastRecorder(standard, upcast);
    }

    @Override
    public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
      UPCASTS.orElseThrow(() -> new UncheckedUpcastException(upcast)).add(upcast);
      super.serialize(value, generator, context);
    }
  }
}
