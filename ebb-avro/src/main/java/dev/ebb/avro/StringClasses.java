package dev.ebb.avro;

import java.lang.reflect.Constructor;
import java.util.function.Function;
import org.apache.avro.AvroTypeException;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.specific.SpecificData;
import org.jspecify.annotations.Nullable;

/** The classes that a pipeline's own schema selects for its strings and the keys of its maps. */
final class StringClasses {
  private StringClasses() {}

  /** Returns null if the strings or keys of {@code schema} are Avro's {@code Utf8}. */
  static @Nullable Function<String, Object> findParser(GenericData model, Schema schema) {
    String className = findClassName(model, schema);
    if (className != null && !className.equals(CharSequence.class.getName())) {
      return createParser(className, model.getClassLoader());
    }
    return GenericData.StringType.String.name().equals(schema.getProp(GenericData.STRING_PROP))
        ? text -> text
        : null;
  }

  /** Like Avro's own method, which knows only a few of the classes that a string may have. */
  static int resolveUnion(GenericData model, Schema union, @Nullable Object value) {
    Integer index = value instanceof CharSequence ? null : union.getIndexNamed("string");
    return index != null
            && value != null
            && value.getClass().getName().equals(findClassName(model, union.getTypes().get(index)))
        ? index
        : model.resolveUnion(union, value);
  }

  /** Only generated classes follow these properties. */
  private static @Nullable String findClassName(GenericData model, Schema schema) {
    String property =
        schema.getType() == Schema.Type.MAP ? SpecificData.KEY_CLASS_PROP : SpecificData.CLASS_PROP;
    return model instanceof SpecificData ? schema.getProp(property) : null;
  }

  private static Function<String, Object> createParser(String className, ClassLoader loader) {
    Constructor<?> constructor;
    try {
      constructor =
          Class.forName(className, /* initialize= */ false, loader).getConstructor(String.class);
    } catch (ReflectiveOperationException failure) {
      throw new IllegalArgumentException(
          className + " needs a public constructor that takes a String", failure);
    }
    return text -> {
      try {
        return constructor.newInstance(text);
      } catch (ReflectiveOperationException failure) {
        if (failure.getCause() instanceof Error error) {
          throw error;
        }
        throw new AvroTypeException("a string is no valid " + className, failure);
      }
    };
  }
}
