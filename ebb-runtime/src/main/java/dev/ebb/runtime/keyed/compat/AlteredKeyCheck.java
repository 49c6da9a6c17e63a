package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.keyed.KeyCodecs;
import dev.ebb.runtime.keyed.ShardSelector;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.schema.ValueMutations;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored keys whose shard is unknown, since JSON converts a key with another text form to
 * them. It mutates the stored key, which a validating constructor accepts more often than a sample.
 */
final class AlteredKeyCheck {
  private final KeyType<Object> keyType;
  private final KeyConverter<Object> converter;
  private final ConvertedKeys convertedKeys;
  private final ValueMutations mutations;
  private final ShardSelector shardSelector = new ShardSelector();

  /** Whether any key may have been read from JSON, although {@link #convertedKeys} lacks it. */
  private final boolean hasUnrecordedKeys;

  private AlteredKeyCheck(TaskState state, KeyType<Object> keyType, Schema schema) {
    this.keyType = keyType;
    converter = new KeyConverter<>(keyType.codec());
    convertedKeys = new ConvertedKeys(state);
    mutations = new ValueMutations(schema);
    hasUnrecordedKeys =
        !LegacyTables.hasStartedUpgrade(state) || state.getSchemas().hasLegacyKeys();
  }

  /** Returns null if no version has stored the keys as JSON, or if they have no binary form. */
  static @Nullable AlteredKeyCheck createIfNeeded(
      TaskState state, Layout layout, KeyType<Object> keyType) {
    return layout.hasLegacyHistory() && LegacyCodec.mayUseFormat(keyType.codec())
        ? UserCode.tryCall(keyType.codec()::getSchema)
            .map(schema -> new AlteredKeyCheck(state, keyType, schema))
            .orElse(null)
        : null;
  }

  /** Returns whether the entries of {@code key} may belong to a key with another text form. */
  boolean mayHaveOtherText(String tableName, Object key) {
    Bytes stored = KeyCodecs.tryEncodeKey(converter.getCodec(), () -> key);
    if (stored == null || !mayBeFromJson(tableName, stored)) {
      return false;
    }
    int hash = shardSelector.computeHash(keyType, key);
    return mutations.streamMutations(stored).anyMatch(each -> isOtherOrigin(each, stored, hash));
  }

  private boolean mayBeFromJson(String tableName, Bytes stored) {
    return hasUnrecordedKeys
        || LegacyTables.isLegacy(tableName)
        || (convertedKeys.isEnabled() && convertedKeys.containsEntry(stored));
  }

  private boolean isOtherOrigin(Bytes mutation, Bytes stored, int storedHash) {
    try {
      Object key = keyType.codec().decode(new Decoder(mutation));
      return shardSelector.computeHash(keyType, key) != storedHash
          && stored.equals(converter.tryConvertCopy(key));
    } catch (RuntimeException _) {
      return false; // No record has a key that its class or its text form rejects.
    }
  }
}
