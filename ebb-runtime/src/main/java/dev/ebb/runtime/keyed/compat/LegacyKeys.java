package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.KeyForm;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.UnreadableKey;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The form in which a key may have entries under several encodings: see {@link LegacyKeyCodec}. */
final class LegacyKeys implements KeyForm {
  private final TaskState state;
  private final Codec<Object> codec;
  private final LegacyKeySelector selector;
  private final WakeupKeys wakeupKeys;
  private final Codec<Object> selectingCodec;
  private final Codec<Object> entryCodec;
  private final Codec<Object> wakeupCodec;

  LegacyKeys(TaskState state, Codec<Object> codec) {
    this.state = state;
    this.codec = codec;
    selector = new LegacyKeySelector(state);
    wakeupKeys = new WakeupKeys(state);
    selectingCodec = LegacyKeyCodec.wrapCodec(state, codec, selector, wakeupKeys::findDecoded);
    Function<Bytes, OptionalInt> lengthProbe = bytes -> KeyLengthProbe.measureKey(state, bytes);
    entryCodec = UnreadableKey.extendCodec(state, codec.getSchema(), selectingCodec, lengthProbe);
    wakeupCodec =
        new WakeupCodec(
            wakeupKeys,
            UnreadableKey.extendCodec(state, codec.getSchema(), codec, lengthProbe),
            entryCodec);
  }

  @Override
  public Codec<Object> getEntryCodec() {
    return entryCodec;
  }

  @Override
  public Codec<Object> getWakeupCodec() {
    return wakeupCodec;
  }

  @Override
  public Codec<Object> getTableDecoder(String tableName) {
    return codec;
  }

  @Override
  public <M> NamedTable<M> openNamedTable(
      String tableName, Codec<M> nameCodec, Supplier<Object> currentKey) {
    return wrapNames(tableName, LegacyCodec.bindCodec(nameCodec), currentKey);
  }

  /** Like {@link #openNamedTable}, in the form that {@code nameCodec} has. */
  <M> NamedTable<M> wrapNames(String tableName, Codec<M> nameCodec, Supplier<Object> currentKey) {
    int table = state.openTable(tableName);
    Predicate<Bytes> hasEntry =
        name -> {
          var storeKey = new Encoder();
          storeKey.writeVarLong(table);
          entryCodec.encode(currentKey.get(), storeKey);
          storeKey.writeByte(0); // The section.
          StateExpiry.REMAINING_BYTES.encode(name, storeKey);
          return state.containsEntry(storeKey);
        };
    return new NamedTable<>(tableName, LegacyKeyCodec.wrapNameCodec(state, nameCodec, hasEntry));
  }

  @Override
  public boolean readsStore() {
    return true;
  }

  @Override
  public void beginBatch() {
    selector.clearChoices();
    wakeupKeys.beginBatch();
  }

  @Override
  public void onBlobWritten(int blobTable, Object key) {
    if (selector.hasChoices()) {
      selector.markExactKey(blobTable, Bytes.wrap(entryCodec.toByteArray(key)));
    }
  }

  private record WakeupCodec(WakeupKeys keys, Codec<Object> codec, Codec<Object> entryCodec)
      implements Codec<Object> {
    @Override
    public void encode(Object key, Encoder encoder) {
      keys.encodeKey(codec, entryCodec, key, encoder);
    }

    @Override
    public Object decode(Decoder decoder) {
      return keys.decodeKey(codec, decoder);
    }
  }
}
