package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.ValueState;
import dev.ebb.state.TaskStore;
import org.jspecify.annotations.Nullable;

/**
 * A value that has had a time to live. While it has a deadline, it has an entry of its own, since
 * the store drops only whole entries. Otherwise it is in {@code plain}.
 */
final class ExpiringValue<V> implements ValueState<V>, Prefetchable {
  private final KeyedTable table;
  private final Codec<V> entryCodec;
  private final Ttl ttl;
  private final ValueState<V> plain;

  ExpiringValue(KeyedTable table, Codec<V> codec, Ttl ttl, ValueState<V> plain) {
    this.table = table;
    this.ttl = ttl;
    this.plain = plain;
    entryCodec = Deadlines.reserveDeadline(codec);
  }

  @Override
  public V get() {
    Encoder entry = findEntry();
    return entry == null ? plain.get() : table.state().decodeValue(entryCodec);
  }

  /** Returns null unless the value has a deadline. */
  @Nullable V findOwnValue() {
    return findEntry() == null ? null : table.state().decodeValue(entryCodec);
  }

  @Override
  public void set(V value) {
    Encoder previous = ttl.isSet() ? null : findEntry();
    long deadlineMs =
        ttl.createDeadline(
            previous == null ? Deadlines.NEVER : Deadlines.readDeadline(previous.getArray(), 0));
    if (deadlineMs == Deadlines.NEVER) {
      plain.set(value);
      return;
    }
    Encoder entry = table.state().encodeValue(entryCodec, value);
    Deadlines.setDeadline(entry, deadlineMs);
    table.select().putRaw(entry.getArray(), entry.getSize());
    plain.clear();
  }

  @Override
  public void clear() {
    table.select().remove();
    plain.clear();
  }

  @Override
  public void prefetch() {
    table.select().addPrefetch(TaskStore.WHOLE_VALUE);
  }

  private @Nullable Encoder findEntry() {
    Encoder entry = table.select().findValue();
    return entry != null && Deadlines.readDeadline(entry.getArray(), 0) > ttl.getNowMs()
        ? entry
        : null;
  }
}
