package dev.ebb.deploy.compat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.DocumentOutline;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.runtime.call.UserCode;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The declarations by which Jackson reads a codec's values in the {@link LegacyForm}.
 *
 * @param parts those of all its outlines
 * @param fieldNames the names and aliases of the fields in the binary form
 * @param annotations Jackson's annotations except aliases, or null if the binary codec refuses the
 *     classes, and so does not name them
 */
record JsonBinding(
    List<DocumentOutline.Part> parts, Set<String> fieldNames, @Nullable Set<String> annotations) {

  /** The context class loader must be that of {@code codec}'s classes. */
  static JsonBinding describeCodec(Codec<?> codec) {
    List<DocumentOutline.Part> parts =
        LegacyForm.call(codec::getSchema)
            .streamParts()
            .flatMap(
                part ->
                    part instanceof Schema.Document(DocumentOutline outline)
                        ? outline.getParts().stream()
                        : Stream.empty())
            .toList();
    Optional<Schema> binary = UserCode.tryCall(codec::getSchema);
    var fieldNames = new HashSet<String>();
    var classNames = new HashSet<String>();
    for (Schema part : binary.stream().flatMap(Schema::streamParts).toList()) {
      switch (part) {
        case Schema.RecordOf(String typeName, List<Schema.Member> fields) -> {
          classNames.add(typeName);
          fields.forEach(field -> fieldNames.add(field.name()));
        }
        case Schema.UnionOf union -> classNames.add(union.typeName());
        case Schema.Aliased aliased -> fieldNames.addAll(aliased.aliases());
        default -> {}
      }
    }
    return new JsonBinding(
        parts,
        fieldNames,
        binary.isEmpty()
            ? null
            : classNames.stream()
                .flatMap(JsonBinding::streamAnnotations)
                .collect(Collectors.toSet()));
  }

  boolean hasOtherAnnotations(JsonBinding next) {
    return annotations != null && next.annotations != null && !annotations.equals(next.annotations);
  }

  /**
   * Returns whether {@code next} may fail to read a stored field that it keeps.
   *
   * @param writer null if any name that this binding reads may have been stored
   */
  boolean mayLoseValues(JsonBinding next, @Nullable JsonBinding writer) {
    Stream<List<String>> storedPaths =
        writer == null
            ? parts.stream().flatMap(JsonBinding::streamPaths)
            : writer.parts.stream().map(DocumentOutline.Part::path);
    return hasOtherAnnotations(next)
        || storedPaths
            .filter(
                path ->
                    !path.isEmpty()
                        && next.findReader(path.subList(0, path.size() - 1)).isPresent())
            .filter(path -> next.findReader(path).isEmpty())
            .flatMap(path -> findReader(path).stream())
            .anyMatch(reader -> next.fieldNames.contains(reader.getLast()));
  }

  /** Returns the path of the part that reads what was stored under {@code storedPath}. */
  private Optional<List<String>> findReader(List<String> storedPath) {
    if (storedPath.isEmpty()) {
      return Optional.of(storedPath);
    }
    return findReader(storedPath.subList(0, storedPath.size() - 1))
        .map(parent -> appendName(parent, storedPath.getLast()))
        .flatMap(
            path ->
                parts.stream().filter(part -> streamPaths(part).anyMatch(path::equals)).findFirst())
        .map(DocumentOutline.Part::path);
  }

  /** Returns the path of {@code part}, also with each of its aliases. */
  private static Stream<List<String>> streamPaths(DocumentOutline.Part part) {
    List<String> path = part.path();
    return Stream.concat(
        Stream.of(path),
        part.aliases().stream().map(alias -> appendName(path.subList(0, path.size() - 1), alias)));
  }

  private static List<String> appendName(List<String> path, String name) {
    return Stream.concat(path.stream(), Stream.of(name)).toList();
  }

  private static Stream<String> streamAnnotations(String typeName) {
    var elements = new ArrayList<AnnotatedElement>();
    for (Class<?> type = findClass(typeName.split("<", 2)[0]);
        type != null;
        type = type.getSuperclass()) {
      elements.add(type);
      elements.addAll(List.of(type.getDeclaredFields()));
      for (Executable[] members :
          List.of(type.getDeclaredMethods(), type.getDeclaredConstructors())) {
        for (Executable member : members) {
          elements.add(member);
          elements.addAll(List.of(member.getParameters()));
        }
      }
    }
    return elements.stream()
        .flatMap(element -> Arrays.stream(element.getDeclaredAnnotations()))
        .map(Object::toString)
        .filter(text -> text.matches("(?s)@[\\w.]*jackson\\.(?!annotation\\.JsonAlias).*"));
  }

  /** An enum's constant and a custom schema name no class. */
  private static @Nullable Class<?> findClass(String name) {
    try {
      return Class.forName(
          name, /* initialize= */ false, Thread.currentThread().getContextClassLoader());
    } catch (ClassNotFoundException _) {
      return null;
    }
  }
}
