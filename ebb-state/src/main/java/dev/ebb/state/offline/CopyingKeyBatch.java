package dev.ebb.state.offline;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.TaskStore;

/** Opens a value by copying it from the store. */
final class CopyingKeyBatch extends KeyBatch {
  private final Encoder value = new Encoder();
  private int openIndex;

  CopyingKeyBatch(TaskStore store) {
    super(store);
  }

  @Override
  public int openValue(int index) {
    openIndex = index;
    var _ = store.get(keys.getKey(index), value);
    return value.getSize();
  }

  @Override
  public byte getByte(int offset) {
    return value.getArray()[offset];
  }

  @Override
  public void copyRange(int offset, int length, byte[] target, int targetOffset) {
    System.arraycopy(value.getArray(), offset, target, targetOffset, length);
  }

  @Override
  public void replaceRange(int offset, int length, Encoder content) {
    rewriteValue(openIndex, value.getSize(), offset, length, content);
  }
}
