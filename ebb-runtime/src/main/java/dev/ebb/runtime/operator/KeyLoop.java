package dev.ebb.runtime.operator;

import dev.ebb.api.KeyType;
import dev.ebb.runtime.jit.ClassCopies;
import dev.ebb.runtime.keyed.ShardSelector;
import java.lang.invoke.MethodHandles;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Selects and hashes the keys of a whole batch. A hash is a long chain of dependent instructions,
 * and only in a loop that does nothing else can the CPU overlap several.
 */
interface KeyLoop {
  ClassCopies<KeyLoop> COPIES =
      new ClassCopies<>(MethodHandles.lookup(), KeyLoop.class, KeyLoopTemplate.class);

  /** {@code indexObserver} learns the record that the pipeline's code is about to get. */
  static KeyLoop create(
      Function<Object, Object> selector, KeyType<Object> keyType, IntConsumer indexObserver) {
    return COPIES.createInstance(selector, selector, keyType, indexObserver);
  }

  /**
   * Sets the key and the {@link ShardSelector} hash of each record. A key that fails stays null.
   */
  void selectKeys(RecordBatch batch, @Nullable Object[] keys, int[] hashes);
}
