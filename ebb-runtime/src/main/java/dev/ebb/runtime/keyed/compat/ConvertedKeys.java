package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.KeyCodecs;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.TaskState;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The keys and names to which a {@link StoreRewrite} has moved entries. JSON may have altered a
 * key, as by omitting an empty string, and only the key of a record shows that. Such a key keeps
 * the entries of the one that its JSON was converted to. The set never changes for a key that is in
 * use, so a lookup gives the same result at any time.
 */
public final class ConvertedKeys {
  public static final String TABLE_NAME = "converted-keys";

  private record LookupCodec<K>(Codec<K> codec, Function<K, @Nullable Bytes> convertedEncodings)
      implements Codec<K> {
    @Override
    public void encode(K key, Encoder encoder) {
      Bytes converted = convertedEncodings.apply(key);
      if (converted == null) {
        codec.encode(key, encoder);
      } else {
        StateExpiry.REMAINING_BYTES.encode(converted, encoder);
      }
    }

    @Override
    public K decode(Decoder decoder) {
      return codec.decode(decoder);
    }
  }

  private final TaskState state;
  private final TaskState.Table table;

  ConvertedKeys(TaskState state) {
    this.state = state;
    table = state.getTable(TABLE_NAME);
  }

  /** Returns false if the task's rewrite records no keys. */
  boolean isEnabled() {
    return table.exists();
  }

  void addKey(Bytes key) {
    if (isEnabled()) {
      StateExpiry.REMAINING_BYTES.encode(key, state.beginKey(table.open()));
      state.putRaw(Bytes.EMPTY);
    }
  }

  void addName(Bytes key, String tableName, Bytes name) {
    addKey(appendName(key, tableName, name));
  }

  /** Returns {@code codec}, but with the result of {@code convertedEncodings} unless it is null. */
  static <K> Codec<K> wrapCodec(Codec<K> codec, Function<K, @Nullable Bytes> convertedEncodings) {
    return new LookupCodec<>(codec, convertedEncodings);
  }

  /** Returns the encoding that has the entries of {@code key}, or null if that is its own. */
  <K> @Nullable Bytes findKey(KeyConverter<K> converter, K key) {
    return findEncoding(converter, key, encoding -> encoding);
  }

  /** Like {@link #findKey}, for a name in {@code tableName}. {@code owner} encodes its key. */
  <M> @Nullable Bytes findName(
      KeyConverter<M> converter, M name, String tableName, Supplier<Bytes> owner) {
    return findEncoding(converter, name, encoding -> appendName(owner.get(), tableName, encoding));
  }

  private <K> @Nullable Bytes findEncoding(
      KeyConverter<K> converter, K key, UnaryOperator<Bytes> entryNames) {
    Bytes own = KeyCodecs.tryEncodeKey(converter.getCodec(), () -> key);
    Bytes converted = own == null ? null : converter.tryConvertCopy(key);
    return own != null
            && converted != null
            && !converted.equals(own)
            && containsEntry(entryNames.apply(converted))
            && !containsEntry(entryNames.apply(own))
        ? converted
        : null;
  }

  boolean containsEntry(Bytes entryName) {
    var storeKey = new Encoder();
    storeKey.writeVarLong(table.open());
    StateExpiry.REMAINING_BYTES.encode(entryName, storeKey);
    return state.containsEntry(storeKey);
  }

  private static Bytes appendName(Bytes key, String tableName, Bytes name) {
    var entryName = new Encoder();
    StateExpiry.REMAINING_BYTES.encode(key, entryName);
    Codecs.STRING.encode(tableName, entryName);
    entryName.writeBytes(name);
    return entryName.asBytes();
  }
}
