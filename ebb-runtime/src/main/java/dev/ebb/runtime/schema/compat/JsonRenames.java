package dev.ebb.runtime.schema.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.DocumentOutline;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds a renamed field by the names in a JSON value, if its dead letter lacks a whole outline. */
public final class JsonRenames {
  /** A string, and its colon if it is a name. */
  private static final Pattern STRING =
      Pattern.compile("(?<=[{\\[,:])\"((?:[^\"\\\\]++|\\\\.)*+)\"(:?)");

  private JsonRenames() {}

  /** Describes a field that {@code codec} drops from {@code stored}, if it also adds one. */
  public static <T> Optional<String> findRename(Bytes stored, T decoded, Codec<T> codec) {
    SortedSet<String> storedNames = listNames(stored);
    SortedSet<String> addedNames = listNames(Bytes.wrap(codec.toByteArray(decoded)));
    var droppedNames = new TreeSet<>(storedNames);
    droppedNames.removeAll(addedNames);
    addedNames.removeAll(storedNames);
    codec
        .getSchema()
        .streamParts()
        .flatMap(
            part ->
                part instanceof Schema.Document(DocumentOutline outline)
                    ? outline.getParts().stream()
                    : Stream.empty())
        .forEach(part -> part.aliases().forEach(droppedNames::remove));
    return droppedNames.isEmpty() || addedNames.isEmpty()
        ? Optional.empty()
        : Optional.of("field " + droppedNames.first() + " is replaced by " + addedNames.first());
  }

  private static SortedSet<String> listNames(Bytes json) {
    return STRING
        .matcher(json.decodeUtf8())
        .results()
        .filter(match -> !match.group(2).isEmpty())
        .map(match -> match.group(1))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
