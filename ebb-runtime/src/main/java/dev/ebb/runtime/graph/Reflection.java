package dev.ebb.runtime.graph;

import dev.ebb.api.state.StateDescriptor;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the classes and objects of a pipeline. Only {@link #readField} initializes a class. */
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

  static List<String> listMethodNames(Class<?> type) {
    try {
      return Arrays.stream(type.getDeclaredMethods()).map(Method::getName).toList();
    } catch (NoClassDefFoundError _) {
      return List.of();
    }
  }

  static @Nullable Object readField(Field field, @Nullable Object owner) {
    try {
      return field.trySetAccessible() ? field.get(owner) : null;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot inspect " + field, e);
    } catch (Error e) {
      if (StateDescriptor.class.isAssignableFrom(field.getType())) {
        throw e;
      }
      return null; // The class may need something that only the workers have.
    }
  }

  /** The fields of the JDK's containers are not accessible. */
  static Stream<?> streamElements(Object object) {
    return switch (object) {
      case Object[] array -> Arrays.stream(array);
      case Object _ when !object.getClass().getModule().isNamed() -> Stream.empty();
      case Collection<?> collection -> collection.stream();
      case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
      case Map.Entry<?, ?> entry -> Stream.of(entry.getKey(), entry.getValue());
      case Optional<?> optional -> optional.stream();
      case AtomicReference<?> reference -> Stream.ofNullable(reference.get());
      default -> Stream.empty();
    };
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

  /** Returns the permitted subtypes, and those in the top-level classes of either argument. */
  static List<Class<?>> listKnownSubtypes(Class<?> type, Class<?> caller) {
    var subtypes = new LinkedHashSet<Class<?>>();
    Stream.of(type, caller)
        .flatMap(each -> Arrays.stream(each.getNestHost().getNestMembers()))
        .filter(member -> type.isAssignableFrom(member) && !member.equals(type))
        .forEach(subtypes::add);
    if (type.isSealed()) {
      for (Class<?> permitted : type.getPermittedSubclasses()) {
        subtypes.add(permitted);
        subtypes.addAll(listKnownSubtypes(permitted, caller));
      }
    }
    return List.copyOf(subtypes);
  }
}
