package dev.ebb.runtime.operator;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.DecimalText;
import dev.ebb.runtime.keyed.ShardSelector;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** The loop that is copied for each class of key selector. */
final class KeyLoopTemplate implements KeyLoop {
  private final Function<Object, Object> selector;
  private final KeyType<Object> keyType;
  private final boolean isDecimal;
  private final IntConsumer indexObserver;
  private final ShardSelector shardSelector = new ShardSelector();

  KeyLoopTemplate(
      Function<Object, Object> selector, KeyType<Object> keyType, IntConsumer indexObserver) {
    this.selector = selector;
    this.keyType = keyType;
    isDecimal = keyType.equals(KeyType.INT) || keyType.equals(KeyType.LONG);
    this.indexObserver = indexObserver;
  }

  @Override
  public void selectShards(RecordBatch batch, int shardCount, Object[] keys, int[] shards) {
    for (int index = 0; index < shards.length; index++) {
      indexObserver.accept(index);
      try {
        Object key = selector.apply(batch.getRecord(index));
        long digits =
            isDecimal ? DecimalText.encodeWord(((Number) key).longValue()) : DecimalText.TOO_LONG;
        int hash;
        if (digits != DecimalText.TOO_LONG) {
          hash = ShardSelector.hashWord(digits);
        } else {
          keyType.textWriter().accept(Objects.requireNonNull(key), shardSelector.beginText());
          hash = shardSelector.finishHash();
        }
        shards[index] = hash % shardCount;
        if (keys.length > 0) {
          keys[index] = key; // Otherwise the compiler can omit a number's box.
        }
      } catch (Exception | AssertionError | StackOverflowError _) {
        shards[index] = NO_SHARD; // The record's own call fails again, and handles that.
      }
    }
  }
}
