package dev.ebb.json.jackson;

import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.VirtualAnnotatedMember;
import tools.jackson.databind.ser.AnyGetterWriter;
import tools.jackson.databind.ser.BeanSerializerBuilder;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.jdk.MapSerializer;

/** Orders the map of a {@code @JsonAnyGetter}, whose serializer Jackson passes to no modifier. */
final class AnyGetterOrder extends ValueSerializerModifier {
  @Override
  public BeanSerializerBuilder updateBuilder(
      SerializationConfig config,
      BeanDescription.Supplier description,
      BeanSerializerBuilder builder) {
    if (builder.hasProperties()) {
      builder
          .getProperties()
          .replaceAll(
              writer ->
                  writer instanceof AnyGetterWriter standard
                      ? wrapWriter(standard, config, description)
                      : writer);
    }
    return builder;
  }

  private static AnyGetterWriter wrapWriter(
      AnyGetterWriter standard, SerializationConfig config, BeanDescription.Supplier description) {
    ValueSerializer<?> serializer = readField(standard, "_anySerializer", ValueSerializer.class);
    if (serializer.getClass() != MapSerializer.class) {
      return standard; // A custom serializer may need the map's own class.
    }
    standard.fixAccess(config);
    AnnotatedMember getter = readField(standard, "_anyGetter", AnnotatedMember.class);
    BeanProperty property = readField(standard, "_property", BeanProperty.class);
    UnaryOperator<Map<?, ?>> orderer =
        ContainerOrder.createMapOrderer(serializer, getter.getType(), property, config);
    var orderingGetter =
        new VirtualAnnotatedMember(
            description.getClassInfo(),
            getter.getDeclaringClass(),
            getter.getName(),
            getter.getType()) {
          @Override
          public @Nullable Object getValue(Object bean) {
            Object value = getter.getValue(bean);
            return value instanceof Map<?, ?> map ? orderer.apply(map) : value;
          }
        };
    return new AnyGetterWriter(standard, property, orderingGetter, serializer);
  }

  /** {@link AnyGetterWriter} has neither accessors nor a copy constructor. */
  private static <T> T readField(AnyGetterWriter writer, String name, Class<T> type) {
    try {
      var field = AnyGetterWriter.class.getDeclaredField(name);
      field.setAccessible(true);
      return type.cast(field.get(writer));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read field " + name + " of AnyGetterWriter", e);
    }
  }
}
