package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import java.util.function.Supplier;

/** How a task's store encodes the keys of its chain, and the names of mappings and blobs. */
public interface KeyForm {
  /** The table of a map or blob state, with the codec of the names in it. */
  record NamedTable<M>(String tableName, Codec<M> nameCodec) {}

  /** Returns the encoder of a key in its entries. It may read the store. */
  Codec<Object> getEntryCodec();

  /** Returns the codec of a key in its wakeups. It may decode an {@link UnreadableKey}. */
  Codec<Object> getWakeupCodec();

  /** Returns the decoder of the keys in the entries of {@code tableName}. */
  Codec<Object> getTableDecoder(String tableName);

  /** Returns where the state {@code tableName} has its entries. It may read the store. */
  <M> NamedTable<M> openNamedTable(
      String tableName, Codec<M> nameCodec, Supplier<Object> currentKey);

  /** Returns whether the entry codec may read the store, so that the time of its call matters. */
  default boolean readsStore() {
    return false;
  }

  default void beginBatch() {}

  default void onBlobWritten(int blobTable, Object key) {}

  /** Reports that a prefetch hint has missed a read, and will not be repeated. */
  default void onHintAbandoned() {}
}
