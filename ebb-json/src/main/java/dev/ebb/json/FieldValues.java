package dev.ebb.json;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;

/** The values of one JSON object, on their way to a record's constructor. */
final class FieldValues {
  static final int MAX_SLOT_COUNT = Long.SIZE;

  private final long[] numbers;
  private @Nullable Object @Nullable [] objects;
  private long seenMask;
  private long nullMask;

  FieldValues(int slotCount) {
    numbers = new long[slotCount];
  }

  /** Returns a handle that takes an instance, and returns {@code field} as {@code type}. */
  static MethodHandle createGetter(Field field, Class<?> type) throws ReflectiveOperationException {
    MethodHandle getter =
        MethodHandles.explicitCastArguments(
            switch (field.kind()) {
              case INT -> findGetter("getInt", int.class, field);
              case LONG -> findGetter("getLong", long.class, field);
              case DOUBLE -> findGetter("getDouble", double.class, field);
              case OBJECT, UNKNOWN -> findGetter("getObject", Object.class, field);
            },
            methodType(type, FieldValues.class));
    return type.isPrimitive()
        ? getter
        : MethodHandles.guardWithTest(
            findGetter("hasValue", boolean.class, field),
            getter,
            MethodHandles.empty(getter.type()));
  }

  void readValue(Field field, JsonScanner scanner) {
    Field.Kind kind = field.kind();
    if (kind == Field.Kind.UNKNOWN) {
      scanner.skipValue();
      return;
    }
    scanner.require(!contains(field));
    seenMask |= field.getMask();
    if (scanner.peekToken() == 'n' || kind == Field.Kind.OBJECT) {
      readObject(field, scanner);
    } else {
      numbers[field.slot()] = readNumber(kind, scanner);
    }
  }

  /** Returns whether the object has {@code field}, even if its value is null. */
  boolean contains(Field field) {
    return (seenMask & field.getMask()) != 0;
  }

  boolean hasValues(long mask) {
    return (seenMask & ~nullMask & mask) == mask;
  }

  boolean hasValue(int slot) {
    return hasValues(1L << slot);
  }

  int getInt(int slot) {
    return (int) numbers[slot];
  }

  long getLong(int slot) {
    return numbers[slot];
  }

  double getDouble(int slot) {
    return Double.longBitsToDouble(numbers[slot]);
  }

  @Nullable Object getObject(int slot) {
    return objects == null ? null : objects[slot];
  }

  private static long readNumber(Field.Kind kind, JsonScanner scanner) {
    if (kind == Field.Kind.DOUBLE) {
      return Double.doubleToRawLongBits(scanner.readDouble());
    }
    long value = scanner.readLong();
    scanner.require(value == (int) value || kind == Field.Kind.LONG);
    return value;
  }

  private void readObject(Field field, JsonScanner scanner) {
    if (scanner.tryConsume("null")) {
      nullMask |= field.getMask();
      return;
    }
    if (objects == null) {
      objects = new Object[numbers.length];
    }
    objects[field.slot()] = field.reader().readValue(scanner);
  }

  private static MethodHandle findGetter(String name, Class<?> type, Field field)
      throws ReflectiveOperationException {
    return MethodHandles.insertArguments(
        MethodHandles.lookup().findVirtual(FieldValues.class, name, methodType(type, int.class)),
        1,
        field.slot());
  }
}
