package dev.ebb.api.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Derives the codec of a type, and of all types that it contains, by reflection. */
final class CodecResolver {
  private final Map<Class<?>, Codec<?>> codecs = new HashMap<>();
  private final Set<Class<?>> visitedTypes = new HashSet<>();

  CodecResolver(Map<Class<?>, Codec<?>> customCodecs) {
    codecs.put(String.class, Codecs.STRING);
    codecs.put(Bytes.class, Codecs.BYTES);
    codecs.put(byte[].class, Codecs.BYTE_ARRAY);
    codecs.put(int[].class, new ArrayCodecs.IntArrayCodec());
    codecs.put(long[].class, new ArrayCodecs.LongArrayCodec());
    codecs.putAll(customCodecs);
  }

  @SuppressWarnings("unchecked") // codecs maps each class to a codec of that class.
  <T> Codec<T> resolveCodec(Class<T> type) {
    return (Codec<T>) resolveClass(type, type.getName());
  }

  /** Returns the codec of {@code type}. Error messages name {@code location} as its use. */
  @SuppressWarnings("unchecked") // The codec is only applied to instances of type.
  private Codec<?> resolveClass(Class<?> type, String location) {
    Codec<?> codec = codecs.get(type);
    if (codec != null) {
      return codec;
    }
    if (!visitedTypes.add(type)) {
      return new RecursiveCodec(
          type, () -> (Codec<Object>) Objects.requireNonNull(codecs.get(type)));
    }
    codec = deriveCodec(type, location);
    codecs.put(type, codec);
    return codec;
  }

  private Codec<?> deriveCodec(Class<?> type, String location) {
    if (type.isRecord()) {
      return deriveRecord(type).compile(type);
    }
    if (type.isEnum()) {
      return new EnumCodec(type);
    }
    if (type.isInterface() && type.isSealed()) {
      return deriveSealed(type).compile(type);
    }
    if (type != Void.class && MethodType.methodType(type).hasWrappers()) {
      return Primitives.createBoxCodec(type);
    }
    throw createUnsupportedException(type.getTypeName(), location);
  }

  private CodecHandles deriveRecord(Class<?> type) {
    var parameterTypes = new ArrayList<Class<?>>();
    var accessors = new ArrayList<MethodHandle>();
    var components = new ArrayList<CodecHandles>();
    try {
      for (RecordComponent component : type.getRecordComponents()) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        accessors.add(MethodHandles.lookup().unreflect(accessor));
        parameterTypes.add(component.getType());
        components.add(deriveComponent(component));
      }
      Constructor<?> constructor =
          type.getDeclaredConstructor(parameterTypes.toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return CodecHandles.ofRecord(
          MethodHandles.lookup().unreflectConstructor(constructor).asFixedArity(),
          accessors,
          components);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot access record " + type.getName(), e);
    }
  }

  private CodecHandles deriveComponent(RecordComponent component) {
    Class<?> type = component.getType();
    if (type.isPrimitive() && !codecs.containsKey(type)) {
      return Primitives.findHandles(type);
    }
    String location = component.getDeclaringRecord().getName() + "." + component.getName();
    return CodecHandles.ofCodec(resolveUse(component.getAnnotatedType(), location), type);
  }

  private CodecHandles deriveSealed(Class<?> type) {
    String location = "a subtype of " + type.getName();
    return CodecHandles.ofSealed(
        type,
        Arrays.stream(type.getPermittedSubclasses())
            .map(subtype -> CodecHandles.ofCodec(resolveClass(subtype, location), subtype))
            .toList());
  }

  /** Resolves the type of a component or a type argument, with its nullability. */
  private Codec<?> resolveUse(AnnotatedType use, String location) {
    Codec<?> codec =
        switch (use.getType()) {
          case Class<?> type -> resolveClass(type, location);
          case ParameterizedType type ->
              resolveGeneric(
                  (Class<?>) type.getRawType(),
                  ((AnnotatedParameterizedType) use).getAnnotatedActualTypeArguments(),
                  location);
          default -> throw createUnsupportedException(use.getType().getTypeName(), location);
        };
    // Names are compared because a pipeline's jar may bundle its own copy of the annotation.
    boolean isNullable =
        Arrays.stream(use.getAnnotations())
            .anyMatch(annotation -> annotation.annotationType().getSimpleName().equals("Nullable"));
    return isNullable
        ? Codecs.ofNullable(codec)
        : new ContainerCodecs.NonNullCodec<>(codec, location);
  }

  private Codec<?> resolveGeneric(Class<?> rawType, AnnotatedType[] arguments, String location) {
    if (rawType == List.class) {
      return Codecs.ofList(resolveUse(arguments[0], "an element of " + location));
    }
    if (rawType == Map.class) {
      return Codecs.ofMap(
          resolveUse(arguments[0], "a key of " + location),
          resolveUse(arguments[1], "a value of " + location));
    }
    return resolveClass(rawType, location);
  }

  private static IllegalArgumentException createUnsupportedException(
      String typeName, String location) {
    return new IllegalArgumentException(location + " has the unsupported type " + typeName);
  }
}
