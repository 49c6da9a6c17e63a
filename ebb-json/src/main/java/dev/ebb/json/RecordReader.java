package dev.ebb.json;

import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a JSON object as a record. With a {@code tag}, that field's value selects the class. */
record RecordReader(
    Map<String, Field> fields,
    int slotCount,
    @Nullable Field tag,
    Map<String, Variant> taggedVariants,
    @Nullable Variant untaggedVariant,
    MemberCache members)
    implements ValueReader {
  /** A record class, whose {@code constructor} has the type {@code (FieldValues)Object}. */
  record Variant(MethodHandle constructor, long requiredMask) {}

  @Override
  public @Nullable Object readValue(JsonScanner scanner) {
    var values = new FieldValues(slotCount);
    for (int index = 0; !scanner.hasFailed(); index++) {
      if (index > 0 && scanner.tryConsume('}')) {
        return createRecord(values, scanner);
      }
      Field field = members.tryConsume(scanner, index);
      values.readValue(field != null ? field : readName(scanner, index), scanner);
    }
    return null;
  }

  private Field readName(JsonScanner scanner, int memberIndex) {
    int start = scanner.getPosition();
    scanner.require(scanner.tryConsume(memberIndex == 0 ? '{' : ','));
    Field field = fields.getOrDefault(scanner.readName(), Field.UNKNOWN);
    if (!scanner.hasFailed()) {
      members.addEntry(scanner, memberIndex, start, field);
    }
    return field;
  }

  private @Nullable Object createRecord(FieldValues values, JsonScanner scanner) {
    Variant variant =
        tag == null || !values.contains(tag)
            ? untaggedVariant
            : findVariant(values.getObject(tag.slot()));
    if (variant == null || !values.hasValues(variant.requiredMask)) {
      scanner.require(false);
      return null;
    }
    try {
      return (Object) variant.constructor.invokeExact(values);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("a record's constructor threw a checked exception", e);
    }
  }

  private @Nullable Variant findVariant(@Nullable Object tagValue) {
    return tagValue instanceof String name ? taggedVariants.get(name) : null;
  }
}
