package dev.ebb.api.codec;

import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares a part of an untyped value with the type that its field declares now. Reflection ignores
 * type arguments, and rounds a number that it widens.
 */
final class DeclaredTypes {
  private DeclaredTypes() {}

  /** A container may have another class, which {@link DeclaredContainers} replaces. */
  static boolean holdsExactly(ResolvedType type, @Nullable Object value) {
    Class<?> declared = type.rawClass();
    return switch (value) {
      case null -> !declared.isPrimitive();
      case Optional<?> optional when declared == Optional.class ->
          holdsExactly(type.getArgument(0), optional.orElse(null));
      case Map<?, ?> map when Map.class.isAssignableFrom(declared) ->
          holdsAll(type.resolveJdkBase().getArgument(0), map.keySet())
              && holdsAll(type.resolveJdkBase().getArgument(1), map.values());
      case Collection<?> elements when Collection.class.isAssignableFrom(declared) ->
          holdsAll(type.resolveJdkBase().getArgument(0), elements)
              && (elements instanceof Set
                  || !Set.class.isAssignableFrom(declared)
                  || new HashSet<>(elements).size() == elements.size());
      default ->
          declared.isPrimitive() ? holdsPrimitive(declared, value) : declared.isInstance(value);
    };
  }

  private static boolean holdsAll(ResolvedType type, Collection<?> values) {
    return values.stream().allMatch(value -> holdsExactly(type, value));
  }

  /** Reflection itself refuses to narrow a number. */
  private static boolean holdsPrimitive(Class<?> declared, Object value) {
    if (value instanceof Long || value instanceof Integer) {
      long number = ((Number) value).longValue();
      return declared == float.class
          ? (long) (float) number == number
          : declared != double.class || (long) (double) number == number;
    }
    return (value instanceof Character) == (declared == char.class);
  }
}
