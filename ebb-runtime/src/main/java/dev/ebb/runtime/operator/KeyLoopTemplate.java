package dev.ebb.runtime.operator;

import dev.ebb.api.KeyType;
import dev.ebb.runtime.keyed.ShardSelector;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The loop that is copied for each class of key selector. */
final class KeyLoopTemplate implements KeyLoop {
  private final Function<Object, Object> selector;
  private final KeyType<Object> keyType;
  private final IntConsumer indexObserver;
  private final ShardSelector shardSelector = new ShardSelector();

  KeyLoopTemplate(
      Function<Object, Object> selector, KeyType<Object> keyType, IntConsumer indexObserver) {
    this.selector = selector;
    this.keyType = keyType;
    this.indexObserver = indexObserver;
  }

  @Override
  public void selectKeys(RecordBatch batch, @Nullable Object[] keys, int[] hashes) {
    for (int index = 0; index < batch.size(); index++) {
      indexObserver.accept(index);
      try {
        Object key = selector.apply(batch.getRecord(index));
        keyType.textWriter().accept(key, shardSelector.beginText());
        hashes[index] = shardSelector.finishHash();
        keys[index] = key;
      } catch (Exception | AssertionError | StackOverflowError _) {
        // The record's own call fails again, and handles that.
      }
    }
  }
}
