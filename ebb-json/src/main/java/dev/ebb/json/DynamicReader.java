package dev.ebb.json;

import dev.ebb.api.codec.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON whose structure is known only at run time, several times faster than Jackson. It reads
 * only the usual forms of valid documents, and reports no errors: give the others to Jackson.
 */
public final class DynamicReader {
  public static final DynamicReader BOOLEAN =
      new DynamicReader(Boolean.class, JsonScanner::readBoolean);
  public static final DynamicReader LONG = new DynamicReader(Long.class, JsonScanner::readLong);
  public static final DynamicReader DECIMAL =
      new DynamicReader(Object.class, JsonScanner::readDecimal);
  public static final DynamicReader DOUBLE =
      new DynamicReader(Double.class, JsonScanner::readDouble);
  public static final DynamicReader STRING =
      new DynamicReader(String.class, JsonScanner::readString);

  private final Class<?> type;
  private final ValueReader reader;

  private DynamicReader(Class<?> type, ValueReader reader) {
    this.type = type;
    this.reader = reader;
  }

  /**
   * Returns a reader of objects. Each gives an {@code Object[]} of {@code size}, with the value of
   * each of {@code fields} at its index. Missing fields are null, and unknown ones are skipped.
   */
  public static DynamicReader ofObject(int size, List<Member> fields) {
    var fieldsByName = new HashMap<String, Field>();
    fields.forEach(
        each ->
            fieldsByName.put(
                each.name, Field.create(each.index, each.reader.type, each.reader.reader)));
    var members = new MemberCache();
    return new DynamicReader(
        Object.class, scanner -> readObject(size, fieldsByName, members, scanner));
  }

  /** A field of {@link #ofObject}. */
  public record Member(String name, int index, DynamicReader reader) {}

  /** Returns a reader of arrays, each of which gives an {@code Object[]}. */
  public static DynamicReader ofArray(DynamicReader elements) {
    Field element = Field.create(0, elements.type, elements.reader);
    return new DynamicReader(
        Object.class, scanner -> DirectReaders.readList(element::readNullable, scanner).toArray());
  }

  /** Passes each value but null through {@code converter}, which throws to reject the document. */
  public DynamicReader convertWith(UnaryOperator<Object> converter) {
    return new DynamicReader(
        Object.class,
        scanner -> {
          Object value = reader.readValue(scanner);
          return value == null || scanner.hasFailed() ? null : converter.apply(value);
        });
  }

  /** Returns null if Jackson must read {@code json}, or report what is wrong with it. */
  public @Nullable Object tryRead(Bytes json) {
    return DirectReaders.tryRead(reader, json);
  }

  private static @Nullable Object[] readObject(
      int size, Map<String, Field> fields, MemberCache members, JsonScanner scanner) {
    var values = new @Nullable Object[size];
    for (int index = 0; !scanner.hasFailed() && !(index > 0 && scanner.tryConsume('}')); index++) {
      Field field = members.readName(scanner, index, fields);
      if (field.kind() == Field.Kind.UNKNOWN) {
        scanner.skipValue();
      } else if (field.kind() == Field.Kind.LONG && scanner.peekToken() != 'n') {
        values[field.slot()] = scanner.readLong(); // The commonest kind saves a virtual call.
      } else {
        values[field.slot()] = field.readNullable(scanner);
      }
    }
    return values;
  }
}
