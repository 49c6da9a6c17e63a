package dev.ebb.api.codec;

import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the {@link DynamicCodec}s of one derived codec share: classes, and their contents. */
final class DynamicClasses {
  private static final List<ClassHints.Adapter> ADAPTERS =
      List.of(
          new ClassHints.Adapter(
              Optional.class,
              optional -> ((Optional<?>) optional).orElse(null),
              Optional::ofNullable),
          new ClassHints.Adapter(
              AtomicReference.class,
              reference -> ((AtomicReference<?>) reference).get(),
              AtomicReference<@Nullable Object>::new),
          new ClassHints.Adapter(Map.Entry.class, DynamicClasses::toPair, DynamicClasses::toEntry));

  private final ClassHints hints;
  private final ClassLoader classLoader;
  private final Map<String, Class<?>> classesByName = new ConcurrentHashMap<>();
  private final Map<Class<?>, ObjectCodec.Content> contents = new ConcurrentHashMap<>();

  DynamicClasses(ClassHints hints, ClassLoader classLoader) {
    this.hints = hints;
    this.classLoader = classLoader;
  }

  /** Returns the loader of the pipeline's classes, also if {@code type} is one of the JDK's. */
  static ClassLoader findClassLoader(Class<?> type) {
    ClassLoader engineLoader = DynamicClasses.class.getClassLoader();
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(
            frames ->
                Stream.concat(
                        Stream.of(type), frames.map(StackWalker.StackFrame::getDeclaringClass))
                    .map(Class::getClassLoader)
                    .filter(loader -> loader != null && engineLoader.equals(loader.getParent()))
                    .findFirst())
        .orElse(engineLoader);
  }

  Codec<Object> createCodec(String path) {
    return FunctionCodec.eraseType(new DynamicCodec(path, this));
  }

  Optional<ClassHints.Adapter> findAdapter(Class<?> type) {
    return ClassFields.isJdkClass(type)
        ? ADAPTERS.stream().filter(adapter -> adapter.type().isAssignableFrom(type)).findFirst()
        : AvroStrings.findAdapter(type).or(() -> hints.findAdapter(type));
  }

  Class<?> loadClass(String name) {
    return classesByName.computeIfAbsent(
        name,
        _ -> {
          try {
            return Class.forName(name, /* initialize= */ false, classLoader);
          } catch (ClassNotFoundException e) {
            throw new DecodingException("a stored value needs the class " + name, e);
          }
        });
  }

  /** Takes {@code Collection}, {@code Map}, or the class of an array, a record or an object. */
  ObjectCodec.Content getContent(Class<?> type, String path) {
    return contents.computeIfAbsent(type, _ -> createContent(type, path));
  }

  private ObjectCodec.Content createContent(Class<?> type, String path) {
    // A content serves all paths, and an error message must not depend on which came first.
    Codec<Object> elementCodec = createCodec("an element of an untyped " + type.getSimpleName());
    if (type == Collection.class || type == Map.class) {
      return new ContainerContent(
          type, Object.class, elementCodec, type == Map.class ? elementCodec : null);
    }
    if (type.isArray()) {
      return new ObjectCodec.ExactContent(
          type, new ArrayCodecs.ReflectiveCodec(type.getComponentType(), elementCodec));
    }
    Optional<String> problem = ClassFields.findProblem(type);
    if (problem.isPresent()) {
      throw new UnsupportedTypeException(path, problem.get());
    }
    return new NamedFieldsContent(type, hints, this::createCodec);
  }

  private static Object toPair(Object entry) {
    return Arrays.asList(((Map.Entry<?, ?>) entry).getKey(), ((Map.Entry<?, ?>) entry).getValue());
  }

  private static Object toEntry(@Nullable Object stored) {
    List<?> pair = (List<?>) Objects.requireNonNull(stored);
    return new AbstractMap.SimpleEntry<>(pair.getFirst(), pair.getLast());
  }
}
