package dev.ebb.state.engine;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.TaskStore;
import dev.ebb.state.cache.CacheEntry;
import dev.ebb.state.cache.EntryHandles;

/** Serves a batch from the entries that it has found, and anything else through the store. */
final class CachedKeyBatch implements KeyBatch {
  private final TaskStore store;
  private final EntryHandles handles;
  private final Encoder loadedValue = new Encoder();

  CachedKeyBatch(TaskStore store, EntryHandles handles) {
    this.store = store;
    this.handles = handles;
  }

  @Override
  public int add(byte[] key, int offset, int length) {
    return handles.addKey(key, offset, length);
  }

  @Override
  public int size() {
    return handles.size();
  }

  @Override
  public void prefetch() {
    handles.findAddedEntries();
  }

  @Override
  public void prepareWrites() {
    handles.reloadEntries();
  }

  @Override
  public boolean tryAppendValue(int index, Encoder target) {
    long entry = handles.getEntry(index);
    if (entry == CacheEntry.NONE) {
      return false;
    }
    CacheEntry.appendValue(entry, target);
    return true;
  }

  @Override
  public void appendValue(int index, Encoder target) {
    store.get(handles.getKey(index), loadedValue);
    target.writeRaw(loadedValue.getArray(), 0, loadedValue.getSize());
  }

  @Override
  public void put(int index, byte[] value, int offset, int length) {
    if (!handles.tryOverwrite(index, value, offset, length)) {
      store.put(handles.getKey(index), value, offset, length);
    }
  }

  @Override
  public void remove(int index) {
    store.remove(handles.getKey(index));
  }

  @Override
  public void clear() {
    handles.clear();
  }
}
