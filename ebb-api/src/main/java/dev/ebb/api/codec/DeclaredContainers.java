package dev.ebb.api.codec;

import java.lang.reflect.Field;
import java.lang.reflect.TypeVariable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives the containers of an untyped value the classes that its fields declare. */
final class DeclaredContainers {
  private DeclaredContainers() {}

  /** Returns the newly decoded {@code value}, or a copy of it that is a {@code type}. */
  @SuppressWarnings("unchecked") // Decoded containers are modifiable.
  static @Nullable Object adaptValue(@Nullable Object value, ResolvedType type) {
    if (value instanceof Optional<?> optional) {
      return optional.map(content -> adaptValue(content, type.getArgument(0)));
    }
    Class<?> declared = type.rawClass();
    if (value != null
        && value.getClass() == declared
        && !declared.isArray()
        && !type.arguments().isEmpty()
        && ClassFields.findProblem(declared).isEmpty()) {
      return adaptGenericFields(value, type);
    }
    if (value instanceof Map && Map.class.isAssignableFrom(declared)) {
      var map = (Map<Object, Object>) value;
      map.replaceAll((_, each) -> adaptValue(each, type.resolveJdkBase().getArgument(1)));
      if (!declared.isInstance(map)) {
        var copy = (Map<Object, Object>) createContainer(type);
        copy.clear();
        copy.putAll(map);
        return copy;
      }
    } else if (value instanceof Collection<?> elements
        && Collection.class.isAssignableFrom(declared)) {
      if (elements instanceof List) {
        ((List<Object>) elements)
            .replaceAll(each -> adaptValue(each, type.resolveJdkBase().getArgument(0)));
      }
      if (!declared.isInstance(elements)) {
        var copy = (Collection<Object>) createContainer(type);
        copy.clear();
        copy.addAll(elements);
        return copy;
      }
    }
    return value;
  }

  /** Throws {@link UnsupportedTypeException} if {@code type} is a container without a codec. */
  static void checkType(ResolvedType type, String path) {
    if (Collection.class.isAssignableFrom(type.rawClass())
        || Map.class.isAssignableFrom(type.rawClass())) {
      ResolvedType base = type.resolveJdkBase();
      ContainerContent.checkDeclaration(
          type.rawClass(), base.rawClass(), base.getArgument(0).rawClass(), path);
    }
  }

  /** Only the owner of {@code value} knows what its type variables stand for. */
  private static Object adaptGenericFields(Object value, ResolvedType type) {
    var fields = new ClassFields(type.rawClass(), _ -> false);
    var parts = new ArrayList<@Nullable Object>();
    for (Field field : fields.getFields()) {
      Object part = ClassFields.readField(field, value);
      parts.add(
          field.getGenericType() instanceof TypeVariable
              ? adaptValue(part, type.resolveField(field))
              : part);
      if (!type.rawClass().isRecord()) {
        ClassFields.writeField(field, value, parts.getLast());
      }
    }
    return type.rawClass().isRecord() ? fields.createInstance(parts.toArray()) : value;
  }

  private static Object createContainer(ResolvedType type) {
    Class<?> declared = type.rawClass();
    if (!ClassFields.isJdkClass(declared)) {
      return new ClassFields(declared, _ -> false).createInstance();
    }
    ContainerKind kind = ContainerKind.findDefault(declared).orElseThrow();
    Class<?> keyClass = type.getArgument(0).rawClass();
    return Map.class.isAssignableFrom(declared)
        ? kind.createMap(keyClass)
        : kind.createCollection(keyClass, List.of());
  }
}
