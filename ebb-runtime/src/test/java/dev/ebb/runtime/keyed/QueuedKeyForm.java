package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import java.util.function.Supplier;

/** Gives new states the stored forms of the first three releases: slots, and queued deadlines. */
record QueuedKeyForm(KeyForm delegate) implements KeyForm {
  @Override
  public Codec<Object> getEntryCodec() {
    return delegate.getEntryCodec();
  }

  @Override
  public Codec<Object> getWakeupCodec() {
    return delegate.getWakeupCodec();
  }

  @Override
  public Codec<Object> getTableDecoder(String tableName) {
    return delegate.getTableDecoder(tableName);
  }

  @Override
  public <M> NamedTable<M> openNamedTable(
      String tableName, Codec<M> nameCodec, Supplier<Object> currentKey) {
    return delegate.openNamedTable(tableName, nameCodec, currentKey);
  }

  @Override
  public boolean readsStore() {
    return true;
  }
}
