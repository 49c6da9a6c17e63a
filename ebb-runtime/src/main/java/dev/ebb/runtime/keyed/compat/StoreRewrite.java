package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.keyed.DeadlineQueue;
import dev.ebb.runtime.keyed.EncodedState;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.state.StateUnavailableException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Empties a task's {@link LegacyTables}. The result depends only on the store's content, so it
 * needs no logging. A map or blob state whose names must be converted waits for its first use,
 * since only a call knows their codec.
 */
final class StoreRewrite {
  private final TaskState state;
  private final KeyType<Object> keyType;
  private final KeyConverter<Object> keys;
  private final KeyConflicts conflicts;
  private final RewriteProgress progress;
  private final TaskState.Table unconvertedMarker;
  private final Map<String, KeyConverter<?>> namesByTable = new HashMap<>();

  /** The legacy tables that may need a scan. */
  private final ArrayDeque<String> candidates = new ArrayDeque<>();

  private @Nullable TableRewrite current;
  private @Nullable String requestedTable;
  private long expiredThroughMs = Long.MIN_VALUE;

  StoreRewrite(TaskState state, KeyType<Object> keyType, int version) {
    this.state = state;
    this.keyType = keyType;
    keys = new KeyConverter<>(keyType.codec());
    conflicts = new KeyConflicts(state, version);
    progress = new RewriteProgress(state, version);
    unconvertedMarker = state.getTable(LegacyTables.UNCONVERTED_MARKER);
    addCandidates();
  }

  boolean hasWork() {
    return current != null || !candidates.isEmpty();
  }

  /** Takes a short step. No call may be in progress, and no row of a key with a conflict loaded. */
  void runStep(DeadlineQueue expiry) {
    if (current == null) {
      String legacyTable = candidates.getFirst();
      if (canScan(legacyTable) && progress.needsScan(legacyTable)) {
        current = new TableRewrite(createContext(legacyTable, expiry), keys, progress);
      }
      state.getStore().commit();
      candidates.removeFirst();
    } else if (current.runStep()) {
      current = null;
    }
  }

  /**
   * Makes the current call wait until the live {@code tableName} has all its entries.
   *
   * @throws StateUnavailableException if {@link #runStep} must precede the call's repetition
   */
  void requireNames(String tableName, Codec<?> nameCodec, long timeMs) {
    String legacyTable = LegacyTables.toLegacy(tableName);
    if (!state.getTable(legacyTable).exists()
        || namesByTable.containsKey(legacyTable)
        || !LegacyTables.hasLegacyNames(state, tableName)) {
      return;
    }
    boolean needsScan = progress.needsScan(legacyTable);
    namesByTable.put(legacyTable, new KeyConverter<>(nameCodec));
    if (needsScan) {
      requestedTable = legacyTable;
      expiredThroughMs = timeMs;
      addCandidates();
      throw state.recordMiss(StateUnavailableException.READS_PENDING);
    }
  }

  /** Undoes a request of {@link #requireNames} by a hint, which a replay need not repeat. */
  void cancelRequest() {
    if (hasWork()) {
      namesByTable.remove(requestedTable);
      candidates.clear();
    }
  }

  /** Throws if some of the state of {@code key} may still be in a legacy table. */
  void checkKey(Object key, Codec<Object> entryCodec) {
    if (unconvertedMarker.exists()) {
      requireConvertible(key);
    }
    if (!conflicts.mayExist()) {
      return;
    }
    List<String> choices = conflicts.describeChoices(Bytes.wrap(entryCodec.toByteArray(key)));
    if (!choices.isEmpty()) {
      throw new IllegalStateException(
          ("earlier releases have stored several states for the key '%s'. Choose one with 'ebb"
                  + " dead-letters replay --keep-state N', where 0 is the current state%s")
              .formatted(
                  keyType.formatKey(key),
                  IntStream.range(0, choices.size())
                      .mapToObj(index -> "; with %d, %s".formatted(index + 1, choices.get(index)))
                      .collect(Collectors.joining())));
    }
  }

  /** Applies an operator's choice for the key with {@code encoding}. Call it between calls. */
  void chooseState(Bytes encoding, int choice, long timeMs) {
    List<String> legacyTables =
        conflicts.mayExist() ? conflicts.chooseState(encoding, choice) : List.of();
    legacyTables.forEach(progress::requestScan);
    state.getStore().commit();
    if (!legacyTables.isEmpty()) {
      expiredThroughMs = timeMs;
      addCandidates();
    }
  }

  private void requireConvertible(Object key) {
    try {
      keys.requireConvertible(key);
    } catch (RuntimeException e) {
      throw new IllegalStateException(
          ("the key '%s' may have state of an earlier release, whose stored key cannot be decoded;"
                  + " deploy a version that can decode it, and replay this dead letter")
              .formatted(keyType.formatKey(key)),
          e);
    }
  }

  /** Deadlines follow the entries that they belong to. */
  private void addCandidates() {
    candidates.clear();
    state.getTableNames().stream()
        .filter(LegacyTables::isLegacy)
        .sorted(Comparator.comparing(name -> name.startsWith(QueuedExpiry.TABLE_PREFIX)))
        .forEach(candidates::add);
  }

  private boolean canScan(String legacyTable) {
    if (!legacyTable.startsWith(QueuedExpiry.TABLE_PREFIX)) {
      return namesByTable.containsKey(legacyTable)
          || !LegacyTables.hasLegacyNames(state, LegacyTables.toLive(legacyTable));
    }
    String owner = LegacyTables.getOwnerTable(legacyTable);
    return progress.isEmpty(owner)
        && (!LegacyTables.getKind(owner).equals("value")
            || progress.isEmpty(LegacyTables.toLegacy(BatchKeys.ROW_TABLE)));
  }

  private KeyMove.Context createContext(String legacyTable, DeadlineQueue expiry) {
    return new KeyMove.Context(
        state,
        new EncodedState(state, keyType.codec().getSchema()),
        new EncodedState(state, keyType.codec().getSchema()),
        expiry,
        conflicts,
        new ConvertedKeys(state),
        legacyTable,
        namesByTable.get(legacyTable),
        expiredThroughMs);
  }
}
