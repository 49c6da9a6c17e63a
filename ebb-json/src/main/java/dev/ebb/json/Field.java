package dev.ebb.json;

import java.lang.reflect.Type;
import org.jspecify.annotations.Nullable;

/**
 * A name of a JSON object that a {@link RecordReader} binds.
 *
 * @param slot its index in {@link FieldValues}
 * @param reader reads a value of the kind {@code OBJECT}
 */
record Field(int slot, Kind kind, Type type, ValueReader reader) {
  static final Field UNKNOWN = new Field(0, Kind.UNKNOWN, void.class, _ -> null);

  /** Numbers have kinds of their own, so that they need no box and no virtual call. */
  enum Kind {
    INT,
    LONG,
    DOUBLE,
    OBJECT,
    UNKNOWN
  }

  static Field create(int slot, Type type, ValueReader reader) {
    Kind kind = Kind.OBJECT;
    if (type.equals(int.class) || type.equals(Integer.class)) {
      kind = Kind.INT;
    } else if (type.equals(long.class) || type.equals(Long.class)) {
      kind = Kind.LONG;
    } else if (type.equals(double.class) || type.equals(Double.class)) {
      kind = Kind.DOUBLE;
    }
    return new Field(slot, kind, type, reader);
  }

  @Nullable Object readNullable(JsonScanner scanner) {
    return scanner.peekToken() == 'n' && scanner.tryConsume("null")
        ? null
        : reader.readValue(scanner);
  }

  long getMask() {
    return 1L << slot;
  }
}
