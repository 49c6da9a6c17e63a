package dev.ebb.state.format;

import dev.ebb.api.codec.Encoder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;

/** Sorts the entries of a legacy run, one slice at a time. The order restarts with each slice. */
public final class ResortedSource implements EntrySource {
  private final EntrySource unsorted;
  private final int sliceBytes;
  private final Encoder slice = new Encoder();
  private final LongArrayList hashes = new LongArrayList();
  private final LongArrayList offsets = new LongArrayList();
  private final EntryCursor cursor = new EntryCursor();
  private int index = -1;

  public ResortedSource(EntrySource unsorted, int sliceBytes) {
    this.unsorted = unsorted;
    this.sliceBytes = sliceBytes;
  }

  @Override
  public long getEntryCount() {
    return unsorted.getEntryCount();
  }

  @Override
  public boolean advance() throws IOException {
    if (++index == hashes.size() && !readSlice()) {
      return false;
    }
    int offset = (int) offsets.getLong(index);
    cursor.reset(slice.getArray(), offset, slice.getSize() - offset);
    return cursor.advance();
  }

  @Override
  public long getHash() {
    return hashes.getLong(index);
  }

  @Override
  public EntryCursor getEntry() {
    return cursor;
  }

  private boolean readSlice() throws IOException {
    index = 0;
    slice.clear();
    hashes.clear();
    offsets.clear();
    while (slice.getSize() < sliceBytes && unsorted.advance()) {
      hashes.add(unsorted.getEntry().computeHash());
      offsets.add(slice.getSize());
      unsorted.getEntry().copyEntry(slice);
    }
    LongArrays.radixSort(hashes.elements(), offsets.elements(), 0, hashes.size());
    return !hashes.isEmpty();
  }
}
