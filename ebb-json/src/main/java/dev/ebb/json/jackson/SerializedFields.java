package dev.ebb.json.jackson;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/** The fields of each class that a mapper's JSON may show, in the order of their names. */
public final class SerializedFields extends ClassValue<List<Field>> {
  private final Supplier<ObjectMapper> mapperSupplier;

  private final ClassValue<List<Field>> propertyFields =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<BeanPropertyDefinition> properties = listProperties(type);
          return ElementOrder.listFields(type).stream()
              .filter(field -> properties.stream().anyMatch(each -> backsProperty(field, each)))
              .toList();
        }
      };

  public SerializedFields(Supplier<ObjectMapper> mapperSupplier) {
    this.mapperSupplier = mapperSupplier;
  }

  /** Returns whether the JSON of {@code type} certainly shows {@code field}. */
  public boolean isProperty(Class<?> type, Field field) {
    return propertyFields.get(type).contains(field);
  }

  @Override
  protected List<Field> computeValue(Class<?> type) {
    List<Field> fields = ElementOrder.listFields(type);
    List<Field> candidates = fields.stream().filter(field -> !isIgnored(field)).toList();
    List<BeanPropertyDefinition> properties = fields.isEmpty() ? List.of() : listProperties(type);
    if (properties.isEmpty()) {
      return candidates; // A custom serializer may read any field.
    }
    var serialized = new HashSet<Field>();
    for (BeanPropertyDefinition property : properties) {
      List<Field> backing =
          fields.stream().filter(field -> backsProperty(field, property)).toList();
      serialized.addAll(
          backing.isEmpty()
              ? candidates.stream().filter(field -> mayBackProperty(field, property)).toList()
              : backing);
    }
    return fields.stream().filter(serialized::contains).toList();
  }

  /** Returns the properties that are written, or none if {@code type} is not written as a bean. */
  private List<BeanPropertyDefinition> listProperties(Class<?> type) {
    try {
      SerializationContext context = mapperSupplier.get()._serializationContext();
      JavaType javaType = context.constructType(type);
      Set<String> names = new HashSet<>();
      context
          .findValueSerializer(javaType)
          .properties()
          .forEachRemaining(writer -> names.add(writer.getName()));
      return context.introspectBeanDescription(javaType).findProperties().stream()
          .filter(property -> names.contains(property.getName()))
          .toList();
    } catch (JacksonException | IllegalArgumentException _) {
      return List.of(); // The enclosing property may have a custom serializer.
    }
  }

  private static boolean isIgnored(Field field) {
    JsonIgnore annotation = field.getAnnotation(JsonIgnore.class);
    return annotation != null && annotation.value();
  }

  private static boolean backsProperty(Field field, BeanPropertyDefinition property) {
    return field.getName().equals(property.getInternalName())
        || (property.hasField() && field.equals(property.getField().getAnnotated()));
  }

  /** A getter may return a field of another name. */
  private static boolean mayBackProperty(Field field, BeanPropertyDefinition property) {
    Class<?> propertyType = property.getRawPrimaryType();
    return propertyType.isAssignableFrom(field.getType())
        || field.getType().isAssignableFrom(propertyType);
  }
}
