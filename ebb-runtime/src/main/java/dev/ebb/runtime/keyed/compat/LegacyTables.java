package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.compat.LegacyForm;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.schema.Schemas;
import java.util.Locale;
import java.util.Set;

/**
 * The tables whose keys or names have the {@link LegacyForm}. An upgrade starts by appending a
 * suffix to their names, so that the live tables are empty.
 */
final class LegacyTables {
  /** The kinds of the tables whose entries start with a key of the stream, except deadlines. */
  static final Set<String> KEYED_KINDS =
      Set.of("values", "value", "timers-value", "timer-overflow", "map", "list", "blob");

  /** Its existence marks a task whose upgrade has started. */
  static final String PROGRESS_TABLE = "upgrade-progress";

  /** Marks a task that has kept entries under a key which its codec cannot convert. */
  static final String UNCONVERTED_MARKER = "upgrade-unconverted-keys";

  /** Their entries are rebuilt from those of the {@link #KEYED_KINDS}, or move with those. */
  private static final Set<String> DERIVED_KINDS =
      Set.of("ttl", "timer-buckets", "timer-chunks", "timer-times", KeyLengthProbe.TABLE_NAME);

  /** It keeps a table's kind and stage, so expiry and resharding treat it as another state's. */
  private static final String SUFFIX = "/\0legacy";

  private LegacyTables() {}

  static boolean hasStartedUpgrade(TaskState state) {
    return state.getTable(PROGRESS_TABLE).exists();
  }

  /** Renames the tables, which reads no entry. */
  static void startUpgrade(TaskState state, boolean convertsKeys) {
    boolean hasLegacyTables = false;
    for (String name : state.getTableNames()) {
      String kind = getKind(name);
      if ((convertsKeys && (KEYED_KINDS.contains(kind) || DERIVED_KINDS.contains(kind)))
          || hasLegacyNames(state, kind.equals("ttl") ? getOwnerTable(name) : name)) {
        state.renameTable(name, toLegacy(name));
        hasLegacyTables = true;
      }
    }
    // LegacyKeyCodec finds the altered keys of a task that release 0.1.0 has run.
    if (hasLegacyTables && !state.getSchemas().hasLegacyKeys()) {
      state.openTable(ConvertedKeys.TABLE_NAME);
    }
    if (convertsKeys) {
      state.getSchemas().clearStageKeys();
      state.openTable(QueuedExpiry.REPAIRED_TABLE);
    }
    state.openTable(PROGRESS_TABLE);
  }

  /**
   * Returns whether the live {@code tableName} had mappings or blobs whose names must be converted.
   */
  static boolean hasLegacyNames(TaskState state, String tableName) {
    return state
        .getSchemas()
        .findFirstKeySchema(tableName)
        .filter(Schemas::mayUseFormat)
        .isPresent();
  }

  static boolean isLegacy(String tableName) {
    return tableName.endsWith(SUFFIX);
  }

  static String toLegacy(String tableName) {
    return tableName + SUFFIX;
  }

  static String toLive(String legacyTableName) {
    return legacyTableName.substring(0, legacyTableName.length() - SUFFIX.length());
  }

  static String getKind(String tableName) {
    return tableName.split("/", 2)[0];
  }

  /** Returns what follows the kind. */
  static String getPath(String tableName) {
    return tableName.split("/", 2)[1];
  }

  /**
   * Returns the table of the deadlines of the state that has its own entries in {@code tableName}.
   */
  static String getDeadlineTable(String tableName) {
    return QueuedExpiry.TABLE_PREFIX
        + getKind(tableName).toUpperCase(Locale.ROOT)
        + '/'
        + getPath(tableName);
  }

  /** The inverse of {@link #getDeadlineTable}. */
  static String getOwnerTable(String deadlineTable) {
    String owner = getPath(deadlineTable);
    return getKind(owner).toLowerCase(Locale.ROOT) + '/' + getPath(owner);
  }
}
