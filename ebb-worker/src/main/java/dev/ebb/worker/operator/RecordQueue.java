package dev.ebb.worker.operator;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Records with their keys and one more attribute, in arrays that are reused once they are read. */
final class RecordQueue<A> {
  private static final int FIELD_COUNT = 3;

  private @Nullable Object[] fields = new Object[4 * FIELD_COUNT];
  private int size;

  void add(@Nullable Object key, Object record, A attribute) {
    int start = size * FIELD_COUNT;
    if (start == fields.length) {
      fields = Arrays.copyOf(fields, start * 2);
    }
    fields[start] = key;
    fields[start + 1] = record;
    fields[start + 2] = attribute;
    size++;
  }

  int size() {
    return size;
  }

  @Nullable Object getKey(int index) {
    return fields[index * FIELD_COUNT];
  }

  Object getRecord(int index) {
    return Objects.requireNonNull(fields[index * FIELD_COUNT + 1]);
  }

  @SuppressWarnings("unchecked") // Only add writes this field.
  A getAttribute(int index) {
    return (A) Objects.requireNonNull(fields[index * FIELD_COUNT + 2]);
  }

  void clear() {
    Arrays.fill(fields, 0, size * FIELD_COUNT, null);
    size = 0;
  }
}
