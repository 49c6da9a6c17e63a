package dev.ebb.api.codec;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a serialization library's annotations say about classes, for {@link Codecs#ofFields}. Hints
 * name and add things, and can never omit a value.
 */
public interface ClassHints {
  ClassHints NONE = new ClassHints() {};

  /**
   * The description of a field or an enum constant.
   *
   * @param aliases further names under which earlier versions may have stored it
   * @param isHidden whether tools must not display its value
   */
  record FieldHint(String name, List<String> aliases, boolean isHidden) {}

  /** A subclass that a base type declares. */
  record Subtype(Class<?> type, List<String> aliases) {}

  /** Stores the instances of {@code type} as other values. */
  record Adapter(
      Class<?> type,
      Function<Object, @Nullable Object> toStored,
      Function<@Nullable Object, Object> fromStored) {}

  /** Describes {@code field}, which {@code owner} declares or inherits. */
  default FieldHint describeField(Class<?> owner, Field field) {
    return new FieldHint(field.getName(), List.of(), /* isHidden= */ false);
  }

  /** Returns whether the library serializes {@code field} although it is transient. */
  default boolean storesTransientField(Class<?> owner, Field field) {
    return false;
  }

  /** Returns the declared subclasses of {@code type}, in an order that is the same in each JVM. */
  default List<Subtype> listSubtypes(Class<?> type) {
    return List.of();
  }

  default Optional<Adapter> findAdapter(Class<?> type) {
    return Optional.empty();
  }
}
