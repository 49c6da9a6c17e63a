package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.runtime.keyed.KeyCodecs;
import dev.ebb.runtime.keyed.StageTimers;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.schema.Schemas;
import dev.ebb.state.PrefixScan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills a task's {@link KeyVariants} and runs each {@link TimerRepair}, once. The result depends
 * only on the store's content, so a replay repeats it.
 */
final class KeyVariantScan {

  /** A JSON record of these has had one encoding in all releases. */
  private static final Set<String> PLAIN_TYPES =
      Set.of("String", "int", "long", "boolean", "Integer", "Long", "Boolean", "UUID");

  private final TaskState state;
  private final @Nullable Codec<Object> keyCodec;
  private final KeyVariants variants;
  private final TaskState.Table marker;
  private final ArrayDeque<String> tableNames = new ArrayDeque<>();

  private final List<TimerRepair> timerRepairs = new ArrayList<>();
  private @Nullable TableScan scan;
  private boolean hasKeys;
  private boolean hasStarted;

  /** {@code keyCodec} is that of the chain's stages, or null if they have no key. */
  KeyVariantScan(TaskState state, @Nullable Codec<Object> keyCodec) {
    this.state = state;
    this.keyCodec = keyCodec == null ? null : KeyCodecs.toCanonical(keyCodec);
    variants = new KeyVariants(state);
    marker = state.getTable(KeyVariants.MARKER_TABLE_NAME);
    hasKeys = keyCodec != null;
    addKeyedTables();
  }

  private void addKeyedTables() {
    Codec<Object> codec = keyCodec;
    if (codec != null && !marker.exists()) {
      state.getTableNames().stream()
          .filter(name -> LegacyTables.KEYED_KINDS.contains(LegacyTables.getKind(name)))
          .filter(name -> !tableNames.contains(name))
          .filter(name -> mayHaveVariants(codec.getSchema()) || mayHaveNameVariants(name))
          .forEach(tableNames::add);
    }
  }

  /** Includes a table whose entries are named by {@code codec} alone. */
  void addTable(String tableName, Codec<?> codec) {
    if (!marker.exists() && mayHaveVariants(codec.getSchema())) {
      hasKeys = true;
      tableNames.add(tableName);
    }
  }

  /** Has the scan restore the wakeups of {@code timers} that earlier releases have dropped. */
  void addTimers(String stageName, StageTimers timers) {
    timerRepairs.add(new TimerRepair(state, timers, stageName));
  }

  boolean hasUnscannedTables() {
    return !tableNames.isEmpty();
  }

  /** Returns false if {@code shouldYield} cut the scan short. Call it at the start of a block. */
  boolean continueScan(BooleanSupplier shouldYield) {
    if (!hasKeys || marker.exists()) {
      return true;
    }
    if (!hasStarted) {
      hasStarted = true;
      addKeyedTables(); // The replay of an earlier release's log may have opened more.
    }
    while (hasUnscannedTables()) {
      runStep(tableNames.getFirst());
      if (shouldYield.getAsBoolean()) {
        return false;
      }
    }
    marker.open();
    return true;
  }

  private void runStep(String tableName) {
    if (scan == null) {
      scan = new TableScan(state, tableName);
    } else if (scan.isFinished()) {
      scan = null;
      tableNames.removeFirst();
    } else {
      scan.runStep(
          entry -> {
            indexEntry(tableName, entry);
            return true;
          });
    }
  }

  private void indexEntry(String tableName, PrefixScan.Entry entry) {
    var decoder = new Decoder(entry.key());
    decoder.readVarLong();
    Bytes suffix = decoder.readRaw(decoder.getRemaining());
    if (keyCodec == null || !LegacyTables.KEYED_KINDS.contains(LegacyTables.getKind(tableName))) {
      variants.addEncoding(suffix);
      return;
    }
    var rest = new Decoder(suffix);
    Bytes canonical = KeyCodecs.tryEncodeKey(keyCodec, () -> keyCodec.decode(rest));
    if (canonical == null) {
      return; // The key has a constant that a deploy has removed.
    }
    var stored = new Bytes(suffix.array(), suffix.offset(), suffix.length() - rest.getRemaining());
    var name = new Bytes(suffix.array(), suffix.offset() + stored.length(), rest.getRemaining());
    timerRepairs.forEach(repair -> repair.repairEntry(tableName, stored, name, entry.value()));
    // Only the index shows that a key has blobs.
    if (mayHaveVariants(keyCodec.getSchema())
        && (!stored.equals(canonical) || LegacyTables.getKind(tableName).equals("blob"))) {
      variants.addEncoding(stored);
    }
    if (mayHaveNameVariants(tableName) && rest.getRemaining() > 0 && rest.readByte() == 0) {
      variants.addEncoding(rest.readRaw(rest.getRemaining()));
    }
  }

  private boolean mayHaveNameVariants(String tableName) {
    return state
        .getSchemas()
        .findFirstKeySchema(tableName)
        .filter(KeyVariantScan::mayHaveVariants)
        .isPresent();
  }

  private static boolean mayHaveVariants(Schema schema) {
    return Schemas.listParts(schema)
        .anyMatch(
            part ->
                part instanceof Schema.Opaque
                    || (part instanceof Schema.Document(var fieldTypes)
                        && (fieldTypes.isEmpty()
                            || !PLAIN_TYPES.containsAll(fieldTypes.values()))));
  }
}
