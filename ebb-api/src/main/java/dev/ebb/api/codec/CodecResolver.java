package dev.ebb.api.codec;

import dev.ebb.api.compat.FeatureLevel;
import dev.ebb.api.compat.Revision;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Derives the codec of a type, and of all types that it contains, by reflection. It checks all
 * types at once, and returns suppliers that compile their codecs, which costs far more.
 */
final class CodecResolver {
  private final Map<Class<?>, Supplier<Codec<?>>> codecs = new HashMap<>();
  private final Set<Class<?>> visitedTypes = new HashSet<>();

  /** Null for a codec whose output has no format version. */
  private final @Nullable Revision revision;

  private final Map<Class<?>, Codec<?>> customCodecs;
  private Class<?> rootType = Object.class;
  private @Nullable FieldCodecResolver fieldResolver;

  CodecResolver(Map<Class<?>, Codec<?>> customCodecs) {
    this(customCodecs, null);
  }

  CodecResolver(Map<Class<?>, Codec<?>> customCodecs, @Nullable Revision revision) {
    this.revision = revision;
    this.customCodecs = customCodecs;
    codecs.put(String.class, () -> Codecs.STRING);
    codecs.put(Bytes.class, () -> Codecs.BYTES);
    codecs.put(byte[].class, () -> Codecs.BYTE_ARRAY);
    codecs.put(int[].class, ArrayCodecs.IntArrayCodec::new);
    codecs.put(long[].class, ArrayCodecs.LongArrayCodec::new);
    codecs.put(
        DeclaredType.class,
        () ->
            new RevisionCodec.OmittedComponent<>(
                new FunctionCodec<DeclaredType>((_, _) -> {}, _ -> DeclaredType.UNKNOWN)));
    customCodecs.forEach((type, codec) -> codecs.put(type, () -> codec));
  }

  <T> Codec<T> resolveCodec(Class<T> type) {
    rootType = type;
    Codec<Object> codec = compileCodec(resolveClass(type, type.getName()));
    return compileCodec(
        () ->
            fieldResolver == null
                ? codec
                : new ObjectTable.Scope(
                    codec, codec::getSchema, fieldResolver.hasAtomicReferences()));
  }

  /** Resolves the codec of {@code type}. Error messages name {@code location} as its use. */
  private Supplier<Codec<?>> resolveClass(Class<?> type, String location) {
    Supplier<Codec<?>> codec = codecs.get(type);
    if (codec != null) {
      return codec;
    }
    if (!visitedTypes.add(type)) {
      return () ->
          new RecursiveCodec(type, () -> compileCodec(Objects.requireNonNull(codecs.get(type))));
    }
    codec = new Lazy<>(deriveCodec(type, location));
    codecs.put(type, codec);
    return codec;
  }

  private Supplier<Codec<?>> deriveCodec(Class<?> type, String location) {
    if (type.isRecord()) {
      List<Supplier<CodecHandles>> components =
          Arrays.stream(type.getRecordComponents()).map(this::deriveComponent).toList();
      return () -> compileRecord(type, components.stream().map(Supplier::get).toList());
    }
    if (type.isEnum()) {
      return () -> new EnumCodec(type);
    }
    if (type.isInterface() && type.isSealed()) {
      return deriveSealed(type);
    }
    if (type != Void.class && MethodType.methodType(type).hasWrappers()) {
      return () -> Primitives.createBoxCodec(type);
    }
    return resolveFromFields(type, location);
  }

  private Supplier<Codec<?>> resolveFromFields(Type type, String location) {
    if (fieldResolver == null) {
      fieldResolver =
          new FieldCodecResolver(
              ClassHints.NONE, DynamicClasses.findClassLoader(rootType), customCodecs);
    }
    Codec<?> codec = fieldResolver.resolveCodec(type, location);
    return () -> codec;
  }

  private Supplier<CodecHandles> deriveComponent(RecordComponent component) {
    Class<?> type = component.getType();
    Supplier<CodecHandles> handles = deriveStoredComponent(component);
    if (revision == null && !FeatureLevel.FIRST.hasComponent(component)) {
      throw new IllegalArgumentException(
          component.getDeclaringRecord().getName()
              + " depends on the feature level, so "
              + rootType
              + " needs a versioned format");
    }
    return revision == null || revision.hasComponent(component)
        ? handles
        : () ->
            CodecHandles.ofCodec(
                new RevisionCodec.OmittedComponent<>(handles.get().compile(type)), type);
  }

  private Supplier<CodecHandles> deriveStoredComponent(RecordComponent component) {
    Class<?> type = component.getType();
    if (type.isPrimitive() && !codecs.containsKey(type)) {
      return () -> Primitives.findHandles(type);
    }
    String location = component.getDeclaringRecord().getName() + "." + component.getName();
    Supplier<Codec<?>> codec = resolveUse(component.getAnnotatedType(), location);
    return () -> CodecHandles.ofCodec(codec.get(), type);
  }

  private Supplier<Codec<?>> deriveSealed(Class<?> type) {
    var subtypes = new ArrayList<SealedCodec.Subtype>();
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      Supplier<Codec<?>> codec = resolveClass(subtype, "a subtype of " + type.getName());
      subtypes.add(new SealedCodec.Subtype(subtype, new Lazy<>(() -> compileCodec(codec))));
    }
    return () -> new SealedCodec(type, subtypes);
  }

  /** Resolves the type of a component or a type argument, with its nullability. */
  private Supplier<Codec<?>> resolveUse(AnnotatedType use, String location) {
    Supplier<Codec<?>> codec =
        switch (use.getType()) {
          case Class<?> type -> resolveClass(type, location);
          case ParameterizedType type ->
              resolveGeneric(
                  type,
                  ((AnnotatedParameterizedType) use).getAnnotatedActualTypeArguments(),
                  location);
          default -> throw createUnsupportedException(use.getType().getTypeName(), location);
        };
    // Names are compared because a pipeline's jar may bundle its own copy of the annotation.
    boolean isNullable =
        Arrays.stream(use.getAnnotations())
            .anyMatch(annotation -> annotation.annotationType().getSimpleName().equals("Nullable"));
    return isNullable
        ? () -> Codecs.ofNullable(codec.get())
        : () -> new ContainerCodecs.NonNullCodec<>(codec.get(), location);
  }

  private Supplier<Codec<?>> resolveGeneric(
      ParameterizedType type, AnnotatedType[] arguments, String location) {
    var rawType = (Class<?>) type.getRawType();
    if (rawType == List.class) {
      Supplier<Codec<?>> element = resolveUse(arguments[0], "an element of " + location);
      return () -> Codecs.ofList(element.get());
    }
    if (rawType == Map.class) {
      Supplier<Codec<?>> key = resolveUse(arguments[0], "a key of " + location);
      Supplier<Codec<?>> value = resolveUse(arguments[1], "a value of " + location);
      // The engine's versioned formats give equal maps equal bytes.
      return () -> new MapCodec<>(key.get(), value.get(), revision == null ? location : null);
    }
    return codecs.containsKey(rawType)
            || rawType.isRecord()
            || (rawType.isSealed() && rawType.isInterface())
        ? resolveClass(rawType, location)
        : resolveFromFields(type, location);
  }

  @SuppressWarnings("unchecked") // A codec is only applied to the type that it was resolved for.
  private static <T> Codec<T> compileCodec(Supplier<Codec<?>> codec) {
    return (Codec<T>) codec.get();
  }

  private static Codec<?> compileRecord(Class<?> type, List<CodecHandles> components) {
    var parameterTypes = new ArrayList<Class<?>>();
    var accessors = new ArrayList<MethodHandle>();
    try {
      for (RecordComponent component : type.getRecordComponents()) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        accessors.add(MethodHandles.lookup().unreflect(accessor));
        parameterTypes.add(component.getType());
      }
      Constructor<?> constructor =
          type.getDeclaredConstructor(parameterTypes.toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      MethodHandle factory =
          MethodHandles.lookup().unreflectConstructor(constructor).asFixedArity();
      return CodecHandles.ofRecord(factory, accessors, components).compile(type);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot access record " + type.getName(), e);
    }
  }

  private static IllegalArgumentException createUnsupportedException(
      String typeName, String location) {
    return new IllegalArgumentException(location + " has the unsupported type " + typeName);
  }
}
