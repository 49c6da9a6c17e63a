package dev.ebb.json;

import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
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
  /** A method handle has at most 255 argument slots, and a number takes two. */
  private static final int MAX_LAYOUT_MEMBERS = 64;

  private static final int MAX_LITERAL_BYTES = 256;

  /**
   * A record class.
   *
   * @param factory calls {@code constructor}, and has the type {@code (FieldValues)Object}
   */
  record Variant(
      MethodHandle constructor, List<Field> components, MethodHandle factory, long requiredMask) {}

  @Override
  public @Nullable Object readValue(JsonScanner scanner) {
    var values = new FieldValues(slotCount);
    for (int index = 0; !scanner.hasFailed(); index++) {
      if (index > 0 && scanner.tryConsume('}')) {
        return createRecord(values, scanner);
      }
      values.readValue(members.readName(scanner, index, fields), scanner);
    }
    return null;
  }

  /** Returns the layout of an object that {@link #readValue} accepts, unless that is too large. */
  @Nullable ObjectLayout readLayout(JsonScanner scanner) {
    var layoutMembers = new ArrayList<ObjectLayout.Member>();
    Variant variant = untaggedVariant;
    int literalStart = scanner.getPosition();
    for (char separator = '{'; scanner.tryConsume(separator); separator = ',') {
      Field field = fields.getOrDefault(scanner.readName(), Field.UNKNOWN);
      scanner.peekToken();
      if (field.equals(tag)) {
        variant = findVariant(scanner.readString());
      } else {
        layoutMembers.add(new ObjectLayout.Member(takeLiteral(scanner, literalStart), field));
        scanner.skipValue();
        literalStart = scanner.getPosition();
      }
    }
    scanner.require(scanner.tryConsume('}') && layoutMembers.size() <= MAX_LAYOUT_MEMBERS);
    Literal suffix = takeLiteral(scanner, literalStart);
    return variant == null || scanner.hasFailed()
        ? null
        : new ObjectLayout(variant, layoutMembers, suffix);
  }

  private static Literal takeLiteral(JsonScanner scanner, int start) {
    int end = Math.min(scanner.getPosition(), start + MAX_LITERAL_BYTES);
    scanner.require(end == scanner.getPosition());
    return Literal.ofRange(scanner, start, end);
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
      return (Object) variant.factory.invokeExact(values);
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
