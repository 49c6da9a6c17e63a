package dev.ebb.runtime.operator;

import dev.ebb.api.KeyType;
import dev.ebb.runtime.jit.ClassCopies;
import java.lang.invoke.MethodHandles;
import java.util.function.Function;
import java.util.function.IntConsumer;

/**
 * Selects and hashes the keys of a whole batch. A hash is a long chain of dependent instructions,
 * and only in a loop that does nothing else can the CPU overlap several.
 */
interface KeyLoop {
  int NO_SHARD = -1;

  ClassCopies<KeyLoop> COPIES =
      new ClassCopies<>(MethodHandles.lookup(), KeyLoop.class, KeyLoopTemplate.class);

  /** {@code indexObserver} learns the record that the pipeline's code is about to get. */
  static KeyLoop create(
      Function<Object, Object> selector, KeyType<Object> keyType, IntConsumer indexObserver) {
    return COPIES.createInstance(selector, selector, keyType, indexObserver);
  }

  /**
   * Sets the shard of each record, and its key unless {@code keys} is empty. A key that fails gets
   * {@link #NO_SHARD}.
   */
  void selectShards(RecordBatch batch, int shardCount, Object[] keys, int[] shards);
}
