package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.BulkRead;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A table whose entries each belong to a key of the stream. */
public record KeyedTable(TaskState state, int table, BatchKeys keys, AccessHistory history) {
  /** A call that has read fewer elements is cheap to repeat. */
  private static final int MIN_ELEMENT_READS_FOR_WINDOW = 16;

  public KeyedTable(TaskState state, int table, BatchKeys keys) {
    this(state, table, keys, keys.openHistory(table));
  }

  /** Selects the entry that is named by the current key alone. */
  public TaskState select() {
    keys.beginKey(table);
    return state;
  }

  /** Hints at that entry. */
  void prefetchOwnEntry() {
    select().addPrefetch(TaskStore.WHOLE_VALUE);
  }

  /** Selects one of the current key's entries. Each {@code section} has its own names. */
  public <N> TaskState select(int section, Codec<N> nameCodec, N name) {
    encodeKey(section, nameCodec, name);
    return state;
  }

  /** Like {@link #select(int, Codec, Object)}, and has the key's next batch prefetch the entry. */
  public <N> TaskState selectAndRecord(int section, Codec<N> nameCodec, N name, int valueOffset) {
    history.recordAccess(encodeKey(section, nameCodec, name), valueOffset);
    return state;
  }

  public void countElementRead() {
    keys.countElementRead(table);
  }

  /**
   * Returns how many elements on each side of a missed one are worth loading with it. Each miss
   * restarts the call, so the window grows with the reads that the restart repeats. That keeps the
   * time of a loop over a collection linear.
   */
  public long getReadWindow() {
    int readCount = keys.getElementReadCount(table);
    return readCount < MIN_ELEMENT_READS_FOR_WINDOW ? 0 : 2L * readCount;
  }

  /** After {@code miss}, has the entries of {@code section} with the given numbers loaded too. */
  public void requestEntries(StateUnavailableException miss, int section, long[] numbers) {
    requestEntries(miss, section, numbers, null);
  }

  /** Also loads the entries of {@code referencedSection} that their values name. */
  public void requestEntries(
      StateUnavailableException miss,
      int section,
      long[] numbers,
      @Nullable Integer referencedSection) {
    // An int has the encoding of the equal long.
    requestEntries(
        miss,
        section,
        numbers.length,
        index -> Bytes.wrap(Codecs.LONG.toByteArray(numbers[index])),
        referencedSection);
  }

  public void requestEntries(
      StateUnavailableException miss,
      int section,
      int nameCount,
      IntFunction<Bytes> namesByIndex,
      @Nullable Integer referencedSection) {
    if (miss.isCacheFull()) {
      return;
    }
    Bytes prefix = Bytes.wrap(keys.beginKey(table).toByteArray());
    state
        .getStore()
        .requestEntries(
            new BulkRead(
                nameCount,
                index -> createKey(prefix, section, namesByIndex.apply(index)),
                referencedSection == null
                    ? null
                    : name -> createKey(prefix, referencedSection, name)));
  }

  private static Bytes createKey(Bytes prefix, int section, Bytes name) {
    var key = new Encoder(prefix.length() + 1 + name.length());
    key.writeRaw(prefix.array(), prefix.offset(), prefix.length());
    key.writeByte(section);
    key.writeRaw(name.array(), name.offset(), name.length());
    return key.asBytes();
  }

  private <N> Encoder encodeKey(int section, Codec<N> nameCodec, N name) {
    Encoder key = keys.beginKey(table);
    key.writeByte(section);
    nameCodec.encode(name, key);
    return key;
  }
}
