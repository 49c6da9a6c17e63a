package dev.ebb.state.standby;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.format.EntryCursor;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Groups entries by the lengths of their keys and values, and stores each group by byte position.
 * Such entries mostly have the same fields at the same positions, so the result compresses better.
 *
 * <pre>
 * group = keyLength:varint  valueLength+1:varint  entryCount:varint  column...
 * </pre>
 */
final class EntryColumns {
  /**
   * A larger entry is a group by itself, since it has its redundancy within. So is one with an
   * empty key, so that the size of a group bounds its count.
   */
  private static final int MAX_GROUPED_BYTES = 255;

  private record Group(int keyLength, int valueLength, IntArrayList keyOffsets) {}

  private EntryColumns() {}

  /** Appends {@code entries} to {@code target}. Their order is lost. */
  static void packEntries(Bytes entries, Encoder target) {
    var groups = new Int2ObjectLinkedOpenHashMap<Group>();
    var entry = new EntryCursor();
    entry.reset(entries.array(), entries.offset(), entries.length());
    while (entry.advance()) {
      int groupId =
          entry.getEntryBytes() > MAX_GROUPED_BYTES || entry.getKeyLength() == 0
              ? ~groups.size()
              : (entry.getKeyLength() << Byte.SIZE) | (entry.getValueLength() + 1);
      Group group = groups.get(groupId);
      if (group == null) {
        group = new Group(entry.getKeyLength(), entry.getValueLength(), new IntArrayList());
        groups.put(groupId, group);
      }
      group.keyOffsets.add(entry.getKeyOffset());
    }
    groups.values().forEach(group -> packGroup(group, entries.array(), target));
  }

  /** Returns the entries in the form that {@link EntryCursor} reads. */
  static Bytes unpackEntries(Bytes groups) {
    var entries = new Encoder(groups.length() + groups.length() / 8 + 1);
    for (var decoder = new Decoder(groups); decoder.getRemaining() > 0; ) {
      int keyLength = decoder.readLength();
      long valueLength = decoder.readVarLong() - 1;
      long count = decoder.readVarLong();
      long width = (long) keyLength + Math.clamp(valueLength, 0, Integer.MAX_VALUE);
      long maxCount = width == 0 ? 1 : decoder.getRemaining() / width;
      if (valueLength < EntryCursor.TOMBSTONE || count < 1 || count > maxCount) {
        throw new DecodingException(
            "a state chunk declares %d entries of %d and %d bytes"
                .formatted(count, keyLength, valueLength));
      }
      Bytes columns = decoder.readRaw((int) (count * width));
      if (count == 1) {
        EntryCursor.writeHeader(entries, keyLength, (int) valueLength);
        entries.writeRaw(columns.array(), columns.offset(), columns.length());
        continue;
      }
      int[] keyOffsets = new int[(int) count];
      for (int index = 0; index < count; index++) {
        EntryCursor.writeHeader(entries, keyLength, (int) valueLength);
        keyOffsets[index] = entries.extend((int) width);
      }
      ByteMatrices.transposeRows(
          columns.array(),
          listColumnOffsets(columns.offset(), (int) width, (int) count),
          entries.getArray(),
          keyOffsets);
    }
    return entries.asBytes();
  }

  private static void packGroup(Group group, byte[] source, Encoder target) {
    int count = group.keyOffsets.size();
    int width = group.keyLength + Math.max(group.valueLength, 0);
    EntryCursor.writeHeader(target, group.keyLength, group.valueLength);
    target.writeVarLong(count);
    if (count == 1) {
      target.writeRaw(source, group.keyOffsets.getInt(0), width);
      return;
    }
    int start = target.extend(count * width);
    ByteMatrices.transposeRows(
        source,
        group.keyOffsets.toIntArray(),
        target.getArray(),
        listColumnOffsets(start, width, count));
  }

  private static int[] listColumnOffsets(int startOffset, int width, int entryCount) {
    int[] offsets = new int[width];
    Arrays.setAll(offsets, column -> startOffset + column * entryCount);
    return offsets;
  }
}
