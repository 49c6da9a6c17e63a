package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.CanonicalKeys;
import dev.ebb.runtime.keyed.KeyCodecs;
import dev.ebb.runtime.keyed.KeyForm;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.TaskState;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The form of a task whose upgrade has started. Its keys are canonical, except those that have lost
 * information in JSON or in release 0.1.0, so that only the key of a record can find them.
 */
final class UpgradedKeys implements KeyForm {
  private final TaskState state;
  private final Codec<Object> codec;
  private final CanonicalKeys canonical;
  private final @Nullable LegacyKeys firstRelease;
  private final KeyForm entries;
  private final ConvertedKeys convertedKeys;
  private final Codec<Object> entryCodec;

  /** The results of {@link ConvertedKeys#findKey} in the current batch. */
  private final IdentityHashMap<Object, Optional<Bytes>> convertedEncodings =
      new IdentityHashMap<>();

  private final @Nullable StoreRewrite rewrite;
  private final LongSupplier clock;

  /** Without {@code rewrite}, the form only reads. {@code clock} is the time of expiry. */
  UpgradedKeys(
      TaskState state, Codec<Object> codec, @Nullable StoreRewrite rewrite, LongSupplier clock) {
    this.state = state;
    this.rewrite = rewrite;
    this.clock = clock;
    this.codec = codec;
    canonical = new CanonicalKeys(state, codec);
    firstRelease = state.getSchemas().hasLegacyKeys() ? new LegacyKeys(state, codec) : null;
    entries = firstRelease == null ? canonical : firstRelease;
    convertedKeys = new ConvertedKeys(state);
    var converter = new KeyConverter<>(codec);
    entryCodec =
        convertedKeys.isEnabled() && !converter.isIdentity()
            ? ConvertedKeys.wrapCodec(
                entries.getEntryCodec(),
                key ->
                    convertedEncodings
                        .computeIfAbsent(
                            key, _ -> Optional.ofNullable(convertedKeys.findKey(converter, key)))
                        .orElse(null))
            : entries.getEntryCodec();
  }

  @Override
  public Codec<Object> getEntryCodec() {
    return entryCodec;
  }

  /** Only the wakeups of converted keys have been rebuilt. */
  @Override
  public Codec<Object> getWakeupCodec() {
    return (LegacyCodec.mayUseFormat(codec) ? canonical : entries).getWakeupCodec();
  }

  @Override
  public Codec<Object> getTableDecoder(String tableName) {
    return LegacyTables.isLegacy(tableName) ? LegacyCodec.bindCodec(codec) : codec;
  }

  @Override
  public <M> NamedTable<M> openNamedTable(
      String tableName, Codec<M> nameCodec, Supplier<Object> currentKey) {
    if (rewrite != null) {
      rewrite.requireNames(tableName, nameCodec, clock.getAsLong());
    } else if (isInLegacyTable(tableName, currentKey.get())) {
      return new NamedTable<>(
          LegacyTables.toLegacy(tableName), new StoredNames<>(LegacyCodec.bindCodec(nameCodec)));
    }
    if (firstRelease != null) {
      return firstRelease.wrapNames(tableName, nameCodec, currentKey);
    }
    return convertedKeys.isEnabled()
            && state.getTable(LegacyTables.toLegacy(tableName)).exists()
            && LegacyTables.hasLegacyNames(state, tableName)
        ? openConvertedTable(tableName, new KeyConverter<>(nameCodec), currentKey)
        : canonical.openNamedTable(tableName, nameCodec, currentKey);
  }

  @Override
  public boolean readsStore() {
    return entries.readsStore();
  }

  @Override
  public void beginBatch() {
    entries.beginBatch();
    if (!convertedEncodings.isEmpty()) {
      convertedEncodings.clear();
    }
  }

  @Override
  public void onBlobWritten(int blobTable, Object key) {
    entries.onBlobWritten(blobTable, key);
  }

  @Override
  public void onHintAbandoned() {
    if (rewrite != null) {
      rewrite.cancelRequest();
    }
  }

  private <M> NamedTable<M> openConvertedTable(
      String tableName, KeyConverter<M> converter, Supplier<Object> currentKey) {
    Supplier<Bytes> owner = () -> Bytes.wrap(entryCodec.toByteArray(currentKey.get()));
    return new NamedTable<>(
        tableName,
        ConvertedKeys.wrapCodec(
            converter.getCodec(),
            name -> convertedKeys.findName(converter, name, tableName, owner)));
  }

  private boolean isInLegacyTable(String tableName, Object key) {
    boolean hasLegacyEntries = hasEntry(LegacyTables.toLegacy(tableName), key);
    if (hasLegacyEntries && hasEntry(tableName, key)) {
      throw new IllegalStateException(
          tableName
              + " is being converted from the form of an earlier release, or awaits the choice that"
              + " its dead letters describe");
    }
    return hasLegacyEntries;
  }

  private boolean hasEntry(String tableName, Object key) {
    TaskState.Table table = state.getTable(tableName);
    if (!table.exists()) {
      return false;
    }
    getEntryCodec().encode(key, state.beginKey(table.open()));
    return state.getRaw() != null;
  }

  /** Encodes a name that it has decoded as it was stored, which may be in any order of a set. */
  private static final class StoredNames<M> implements Codec<M> {
    private final Codec<M> codec;
    private final IdentityHashMap<M, Bytes> encodings = new IdentityHashMap<>();

    StoredNames(Codec<M> codec) {
      this.codec = KeyCodecs.toCanonical(codec);
    }

    @Override
    public void encode(M name, Encoder encoder) {
      Bytes stored = encodings.get(name);
      if (stored == null) {
        codec.encode(name, encoder);
      } else {
        StateExpiry.REMAINING_BYTES.encode(stored, encoder);
      }
    }

    @Override
    public M decode(Decoder decoder) {
      Bytes stored = StateExpiry.REMAINING_BYTES.decode(decoder);
      M name = codec.decode(new Decoder(stored));
      encodings.put(name, stored);
      return name;
    }
  }
}
