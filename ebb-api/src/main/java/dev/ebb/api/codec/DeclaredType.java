package dev.ebb.api.codec;

import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The declaration of a {@link Schema.Dynamic}, by the names of its classes, so that two versions of
 * a pipeline can be compared. Pipelines have no use for this class.
 *
 * @param supertypes includes {@code className}
 */
public record DeclaredType(
    String className, boolean isFinal, List<String> supertypes, List<DeclaredType> arguments) {
  /** That of a schema which has been stored. */
  public static final DeclaredType UNKNOWN = new DeclaredType("", false, List.of(), List.of());

  private static final DeclaredType OBJECT = of(ResolvedType.of(Object.class));

  static DeclaredType of(ResolvedType type) {
    Class<?> rawClass = type.rawClass();
    return new DeclaredType(
        rawClass.getName(),
        Modifier.isFinal(rawClass.getModifiers()),
        streamSupertypes(rawClass).map(Class::getName).distinct().toList(),
        type.arguments().stream().map(DeclaredType::of).toList());
  }

  /** Returns the class of {@code schema}, if that is a {@link BuiltInType}. */
  public static DeclaredType ofBuiltIn(Schema schema) {
    return BuiltInType.ALL.stream()
        .filter(builtIn -> builtIn.schema().equals(schema))
        .findFirst()
        .map(builtIn -> of(ResolvedType.of(builtIn.type())))
        .orElse(UNKNOWN);
  }

  /** Returns the part of {@code written}, if any, whose values this type may not hold. */
  public Optional<DeclaredType> findMismatch(DeclaredType written) {
    if (equals(OBJECT) || equals(UNKNOWN) || written.equals(UNKNOWN)) {
      return Optional.empty();
    }
    if (!written.supertypes.contains(className)) {
      return Optional.of(written);
    }
    if (written.arguments.isEmpty() && !written.className.equals(className)) {
      return Optional.empty(); // As for a String and a Comparable<String>
    }
    return IntStream.range(0, arguments.size())
        .mapToObj(index -> arguments.get(index).findMismatch(written.getArgument(index)))
        .flatMap(Optional::stream)
        .findFirst();
  }

  @Override
  public String toString() {
    String name = className.replaceFirst(".*[.$]", "");
    return arguments.isEmpty()
        ? name
        : arguments.stream()
            .map(DeclaredType::toString)
            .collect(Collectors.joining(", ", name + "<", ">"));
  }

  private DeclaredType getArgument(int index) {
    return index < arguments.size() ? arguments.get(index) : OBJECT;
  }

  private static Stream<Class<?>> streamSupertypes(Class<?> type) {
    return Stream.concat(
        Stream.of(type),
        Stream.concat(Stream.ofNullable(type.getSuperclass()), Arrays.stream(type.getInterfaces()))
            .flatMap(DeclaredType::streamSupertypes));
  }
}
