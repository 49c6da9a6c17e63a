package dev.ebb.runtime.graph;

import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Resolves the classes and fields that a pipeline's bytecode names, and initializes none. */
final class Reflection {
  private Reflection() {}

  /** A library's class may have fields of an optional dependency, which the jar lacks. */
  static List<Field> listFields(Class<?> type) {
    try {
      return type.getModule().isNamed() ? List.of() : List.of(type.getDeclaredFields());
    } catch (NoClassDefFoundError _) {
      return List.of();
    }
  }

  static Optional<Field> findField(Class<?> caller, FieldRefEntry reference) {
    return loadSupertypes(caller, reference.owner().asSymbol()).stream()
        .flatMap(owner -> listFields(owner).stream())
        .filter(field -> reference.name().equalsString(field.getName()))
        .findFirst();
  }

  static List<Class<?>> loadSupertypes(Class<?> caller, ClassDesc name) {
    if (!name.isClassOrInterface()) {
      return List.of();
    }
    String descriptor = name.descriptorString();
    String className = descriptor.substring(1, descriptor.length() - 1).replace('/', '.');
    try {
      return listSupertypes(
          Class.forName(className, /* initialize= */ false, caller.getClassLoader()));
    } catch (ClassNotFoundException | LinkageError _) {
      return List.of(); // The code that uses it may never run.
    }
  }

  /** Returns {@code type} itself first. */
  static List<Class<?>> listSupertypes(Class<?> type) {
    var types = new LinkedHashSet<Class<?>>(List.of(type));
    Stream.concat(Stream.ofNullable(type.getSuperclass()), Arrays.stream(type.getInterfaces()))
        .forEach(supertype -> types.addAll(listSupertypes(supertype)));
    return List.copyOf(types);
  }
}
