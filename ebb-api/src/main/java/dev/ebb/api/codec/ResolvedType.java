package dev.ebb.api.codec;

import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** A type without variables or wildcards. The only argument of an array is its component type. */
record ResolvedType(Class<?> rawClass, List<ResolvedType> arguments) {
  static ResolvedType of(Type type) {
    return resolveType(type, Map.of());
  }

  /** Returns {@code Object} for a raw type. */
  ResolvedType getArgument(int index) {
    return arguments.isEmpty() ? of(Object.class) : arguments.get(index);
  }

  /** Returns the type of {@code field}, which this type declares or inherits. */
  ResolvedType resolveField(Field field) {
    return field.getDeclaringClass() == rawClass
        ? resolveType(field.getGenericType(), bindVariables(rawClass.getTypeParameters()))
        : resolveSuperclass().resolveField(field);
  }

  /** Returns this type, or its nearest superclass in the JDK. */
  ResolvedType resolveJdkBase() {
    return ClassFields.isJdkClass(rawClass) ? this : resolveSuperclass().resolveJdkBase();
  }

  private ResolvedType resolveSuperclass() {
    Type superclass = Objects.requireNonNullElse(rawClass.getGenericSuperclass(), Object.class);
    return resolveType(superclass, bindVariables(rawClass.getTypeParameters()));
  }

  /** Binds the variables that {@code subclass} passes directly to this type. */
  ResolvedType resolveSubclass(Class<?> subclass) {
    var bindings = new HashMap<Type, ResolvedType>();
    var supertypes = new ArrayList<>(List.of(subclass.getGenericInterfaces()));
    supertypes.add(subclass.getGenericSuperclass());
    for (Type supertype : supertypes) {
      if (supertype instanceof ParameterizedType generic && generic.getRawType().equals(rawClass)) {
        bindings.putAll(bindVariables(generic.getActualTypeArguments()));
      }
    }
    return new ResolvedType(subclass, resolveTypes(subclass.getTypeParameters(), bindings));
  }

  String getName() {
    return arguments.isEmpty()
        ? rawClass.getName()
        : arguments.stream()
            .map(ResolvedType::getName)
            .collect(Collectors.joining(", ", rawClass.getName() + "<", ">"));
  }

  private Map<Type, ResolvedType> bindVariables(Type[] variables) {
    var bindings = new HashMap<Type, ResolvedType>();
    for (int index = 0; index < arguments.size(); index++) {
      bindings.put(variables[index], arguments.get(index));
    }
    return bindings;
  }

  private static ResolvedType resolveType(Type type, Map<Type, ResolvedType> bindings) {
    return switch (type) {
      case ParameterizedType generic ->
          new ResolvedType(
              eraseType(generic), resolveTypes(generic.getActualTypeArguments(), bindings));
      case GenericArrayType array ->
          resolveType(array.getGenericComponentType(), bindings).toArrayType();
      case Class<?> array when array.isArray() -> of(array.getComponentType()).toArrayType();
      case WildcardType wildcard -> resolveType(wildcard.getUpperBounds()[0], bindings);
      default -> bindings.getOrDefault(type, new ResolvedType(eraseType(type), List.of()));
    };
  }

  private static List<ResolvedType> resolveTypes(Type[] types, Map<Type, ResolvedType> bindings) {
    return Arrays.stream(types).map(type -> resolveType(type, bindings)).toList();
  }

  private static Class<?> eraseType(Type type) {
    return switch (type) {
      case ParameterizedType generic -> eraseType(generic.getRawType());
      case TypeVariable<?> variable -> eraseType(variable.getBounds()[0]);
      default -> (Class<?>) type;
    };
  }

  private ResolvedType toArrayType() {
    return new ResolvedType(rawClass.arrayType(), List.of(this));
  }
}
