package dev.ebb.api.codec;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Stores the strings of Avro's generated classes as text, since their fields are buffers and
 * caches. A pipeline bundles their class, so it is known only by name.
 */
final class AvroStrings {
  private static final ClassValue<Optional<ClassHints.Adapter>> ADAPTERS =
      new ClassValue<>() {
        @Override
        protected Optional<ClassHints.Adapter> computeValue(Class<?> type) {
          return type.getName().endsWith("org.apache.avro.util.Utf8")
              ? Optional.of(
                  new ClassHints.Adapter(type, Object::toString, text -> createString(type, text)))
              : Optional.empty();
        }
      };

  private AvroStrings() {}

  static Optional<ClassHints.Adapter> findAdapter(Class<?> type) {
    return ADAPTERS.get(type);
  }

  private static Object createString(Class<?> type, @Nullable Object text) {
    try {
      return type.getConstructor(String.class).newInstance(text);
    } catch (ReflectiveOperationException e) {
      throw new DecodingException("cannot create " + type.getName(), e);
    }
  }
}
