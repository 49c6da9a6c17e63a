package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.TaskState;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * An index of the encodings under which earlier releases have stored keys. They wrote the elements
 * of a JSON set or map in any order, which a key does not show. The frozen engine fills it.
 */
final class KeyVariants {
  static final String TABLE_NAME = "key-variants";

  /** A table without entries, which marks a task whose index is complete. */
  static final String MARKER_TABLE_NAME = "key-variants-indexed";

  private static final String SEPARATORS = ",[]{}";
  private static final Codec<List<Bytes>> BUCKET_CODEC = Codecs.ofList(Codecs.BYTES);

  private final TaskState state;
  private final TaskState.Table table;

  KeyVariants(TaskState state) {
    this.state = state;
    table = state.getTable(TABLE_NAME);
  }

  /** Returns whether {@code tableName} belongs to the index, which a task without it rebuilds. */
  static boolean containsTable(String tableName) {
    return tableName.equals(TABLE_NAME) || tableName.equals(MARKER_TABLE_NAME);
  }

  /** Returns a hash that does not depend on the order of JSON elements. */
  static long computeFingerprint(Bytes encoding) {
    var token = new CRC32C();
    long sum = (long) encoding.length() << 40;
    for (int index = 0; index < encoding.length(); index++) {
      byte next = encoding.array()[encoding.offset() + index];
      if (SEPARATORS.indexOf(next) < 0) {
        token.update(next);
      } else {
        sum += token.getValue();
        token.reset();
      }
    }
    return sum + token.getValue();
  }

  boolean isEmpty() {
    return !table.exists();
  }

  /** Returns the stored encodings with the fingerprint of {@code encoding}, and selects nothing. */
  List<Bytes> listSimilarEncodings(Bytes encoding) {
    if (isEmpty()) {
      return List.of();
    }
    Encoder key = encodeBucketKey(encoding);
    var value = new Encoder();
    return state.containsEntry(key) && state.getStore().get(key, value)
        ? BUCKET_CODEC.fromByteArray(value.toByteArray())
        : List.of();
  }

  private Encoder encodeBucketKey(Bytes encoding) {
    var key = new Encoder();
    key.writeVarLong(table.open());
    key.writeLong(computeFingerprint(encoding));
    return key;
  }
}
