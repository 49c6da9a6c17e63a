package dev.ebb.api.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and creates the instances of a record or a plain class, field by field. */
final class ClassFields {
  private final Class<?> type;
  private final List<Field> fields;
  private final Supplier<Constructor<?>> constructor;

  /** Omits the fields that {@code type} inherits from the JDK. See {@link #findProblem}. */
  ClassFields(Class<?> type, Predicate<Field> includesTransientField) {
    this.type = type;
    List<Field> allFields = listInstanceFields(type);
    fields =
        allFields.stream()
            .filter(field -> !isJdkClass(field.getDeclaringClass()))
            .filter(
                field ->
                    !Modifier.isTransient(field.getModifiers())
                        || includesTransientField.test(field))
            .toList();
    fields.forEach(field -> field.setAccessible(true));
    boolean omitsFields = fields.size() < allFields.size();
    constructor = new Lazy<>(() -> findConstructor(type, omitsFields));
  }

  /** Returns why the fields of {@code type} do not describe its instances, if they do not. */
  static Optional<String> findProblem(Class<?> type) {
    if (isJdkClass(type)) {
      return Optional.of(type.getTypeName() + " has no codec");
    }
    if (type.isHidden() || listInstanceFields(type).stream().anyMatch(Field::isSynthetic)) {
      return Optional.of(type.getName() + " is a lambda, or an inner class that is not static");
    }
    return listInstanceFields(type).stream()
        .map(Field::getDeclaringClass)
        .filter(ClassFields::isJdkClass)
        .findFirst()
        .map(base -> type.getName() + " extends " + base.getName());
  }

  /** Returns whether the elements of a new instance of the container {@code type} are its state. */
  static boolean isPlainSubclass(Class<?> type) {
    return !Modifier.isAbstract(type.getModifiers())
        && hasDefaultConstructor(type)
        && listInstanceFields(type).stream()
            .map(Field::getDeclaringClass)
            .allMatch(ClassFields::isJdkClass);
  }

  /** Such a class has constants of its own type, and a method that selects one. */
  private boolean isEnumLike() {
    return !overridesHashCode(type)
        && Arrays.stream(type.getDeclaredFields())
            .anyMatch(field -> Modifier.isStatic(field.getModifiers()) && field.getType() == type)
        && Arrays.stream(type.getDeclaredMethods())
            .anyMatch(
                method ->
                    Modifier.isStatic(method.getModifiers())
                        && method.getReturnType() == type
                        && method.getParameterCount() == 1
                        && method.getParameterTypes()[0] != type);
  }

  private static boolean hasDefaultConstructor(Class<?> type) {
    return Arrays.stream(type.getDeclaredConstructors())
        .anyMatch(each -> each.getParameterCount() == 0);
  }

  @SuppressWarnings("ReferenceEquality")
  static boolean isJdkClass(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader == ClassLoader.getPlatformClassLoader();
  }

  static boolean overridesHashCode(Class<?> type) {
    try {
      return type.getMethod("hashCode").getDeclaringClass() != Object.class;
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException("type must be a class, but is " + type, e);
    }
  }

  /** Returns a record's fields in their order, and a class's by name, inherited ones first. */
  List<Field> getFields() {
    return fields;
  }

  /** Throws {@link UnsupportedTypeException} if a decoded instance would have a wrong field. */
  void checkDerivedFields(String path) {
    if (isEnumLike()) {
      throw new UnsupportedTypeException(
          path,
          type.getName() + " compares its constants by identity",
          "make it an enum or a record");
    }

    fields.forEach(
        field -> DerivedFieldCheck.checkStoredField(field, path + "." + field.getName()));
  }

  static @Nullable Object readField(Field field, Object instance) {
    try {
      return field.get(instance);
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException("cannot read " + field, e);
    }
  }

  static void writeField(Field field, Object instance, @Nullable Object value) {
    try {
      field.set(instance, value);
    } catch (IllegalAccessException | IllegalArgumentException e) {
      throw new DecodingException("cannot set " + field, e);
    }
  }

  /** Returns what the constructor without parameters gives {@code field}, or else 0 or null. */
  @Nullable Object createInitialValue(Field field) {
    return type.isRecord() || !hasDefaultConstructor(type)
        ? Array.get(Array.newInstance(field.getType(), 1), 0)
        : readField(field, callConstructor(findConstructor(type, /* omitsFields= */ true)));
  }

  /** Takes the components of a record, and no arguments for a plain class. */
  Object createInstance(@Nullable Object... components) {
    return callConstructor(constructor.get(), components);
  }

  private Object callConstructor(Constructor<?> selected, @Nullable Object... arguments) {
    try {
      return selected.newInstance(arguments);
    } catch (ReflectiveOperationException | IllegalArgumentException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new DecodingException(
          "cannot create " + type.getName(), Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  /** Reads the fields of the record, since an accessor may return something else. */
  Codec<?> compileRecordCodec(List<Codec<Object>> fieldCodecs) {
    var getters = new ArrayList<MethodHandle>();
    var components = new ArrayList<CodecHandles>();
    try {
      for (Field field : fields) {
        Class<?> fieldType = field.getType();
        components.add(
            fieldType.isPrimitive()
                ? Primitives.findHandles(fieldType)
                : CodecHandles.ofCodec(fieldCodecs.get(getters.size()), fieldType));
        getters.add(MethodHandles.lookup().unreflectGetter(field));
      }
      MethodHandle factory = MethodHandles.lookup().unreflectConstructor(constructor.get());
      return CodecHandles.ofRecord(factory.asFixedArity(), getters, components).compile(type);
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException("cannot access record " + type.getName(), e);
    }
  }

  static List<Field> listInstanceFields(@Nullable Class<?> type) {
    if (type == null) {
      return List.of();
    }
    List<String> componentNames =
        type.isRecord()
            ? Arrays.stream(type.getRecordComponents()).map(RecordComponent::getName).toList()
            : List.of();
    return Stream.concat(
            listInstanceFields(type.getSuperclass()).stream(),
            Arrays.stream(type.getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .sorted(
                    Comparator.comparingInt(
                            (Field field) -> componentNames.indexOf(field.getName()))
                        .thenComparing(Field::getName)))
        .toList();
  }

  /** A plain class runs a constructor only to initialize the fields that are omitted. */
  private static Constructor<?> findConstructor(Class<?> type, boolean omitsFields) {
    Object[] parameterTypes =
        type.isRecord()
            ? listInstanceFields(type).stream().map(Field::getType).toArray()
            : new Object[0];
    for (Constructor<?> declared : type.getDeclaredConstructors()) {
      if ((type.isRecord() || omitsFields)
          && Arrays.equals(declared.getParameterTypes(), parameterTypes)) {
        declared.setAccessible(true);
        return declared;
      }
    }
    try {
      // The JDK exports this class for serialization libraries, but javac warns of a direct use.
      Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
      return (Constructor<?>)
          factory
              .getMethod("newConstructorForSerialization", Class.class, Constructor.class)
              .invoke(
                  factory.getMethod("getReflectionFactory").invoke(null),
                  type,
                  Object.class.getConstructor());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot allocate instances of " + type.getName(), e);
    }
  }
}
