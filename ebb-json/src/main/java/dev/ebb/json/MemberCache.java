package dev.ebb.json;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that have lately preceded each value of an object, such as {@code ,"seq":}. A producer
 * repeats its layout, so comparing these nearly always replaces reading and looking up a name.
 * Threads may share an instance without locks, since its entries are immutable.
 */
final class MemberCache {
  private static final int MAX_MEMBER_COUNT = 64;
  private static final int ENTRIES_PER_MEMBER = 4;

  private record Entry(Literal prefix, Field field) {}

  private final @Nullable Entry[] entries = new Entry[MAX_MEMBER_COUNT * ENTRIES_PER_MEMBER];

  /**
   * Consumes the bytes up to the member's value, and returns the one of {@code fields} they name.
   */
  Field readName(JsonScanner scanner, int memberIndex, Map<String, Field> fields) {
    Field cached = tryConsume(scanner, memberIndex);
    return cached != null ? cached : readUncached(scanner, memberIndex, fields);
  }

  private @Nullable Field tryConsume(JsonScanner scanner, int memberIndex) {
    int firstSlot = getFirstSlot(memberIndex);
    Entry entry = entries[firstSlot];
    if (entry == null || !entry.prefix.isNext(scanner)) {
      return tryConsumeOlder(scanner, firstSlot);
    }
    scanner.skipBytes(entry.prefix.length());
    return entry.field;
  }

  private Field readUncached(JsonScanner scanner, int memberIndex, Map<String, Field> fields) {
    int start = scanner.getPosition();
    scanner.require(scanner.tryConsume(memberIndex == 0 ? '{' : ','));
    Field field = fields.getOrDefault(scanner.readName(), Field.UNKNOWN);
    if (!scanner.hasFailed()) {
      insertFirst(
          new Entry(Literal.ofRange(scanner, start, scanner.getPosition()), field),
          getFirstSlot(memberIndex),
          ENTRIES_PER_MEMBER - 1);
    }
    return field;
  }

  private @Nullable Field tryConsumeOlder(JsonScanner scanner, int firstSlot) {
    for (int age = 1; age < ENTRIES_PER_MEMBER; age++) {
      Entry entry = entries[firstSlot + age];
      if (entry != null && entry.prefix.isNext(scanner)) {
        insertFirst(entry, firstSlot, age);
        scanner.skipBytes(entry.prefix.length());
        return entry.field;
      }
    }
    return null;
  }

  private void insertFirst(Entry entry, int firstSlot, int shiftedCount) {
    System.arraycopy(entries, firstSlot, entries, firstSlot + 1, shiftedCount);
    entries[firstSlot] = entry;
  }

  private static int getFirstSlot(int memberIndex) {
    return Math.min(memberIndex, MAX_MEMBER_COUNT - 1) * ENTRIES_PER_MEMBER;
  }
}
