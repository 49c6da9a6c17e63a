package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.keyed.CanonicalKeys;
import dev.ebb.runtime.keyed.DeadlineQueue;
import dev.ebb.runtime.keyed.IndexedMap;
import dev.ebb.runtime.keyed.KeyForm;
import dev.ebb.runtime.keyed.KeyedTable;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.TaskState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a task does about the state of versions that have the {@link LegacyForm}. The first later
 * version starts a {@link StoreRewrite}. Values are not rewritten: each has the tag of the version
 * whose form it has.
 */
public final class StateUpgrade {
  private final TaskState state;
  private final Topology topology;
  private final @Nullable KeyForm keyForm;
  private final @Nullable ExpiryRepair expiryRepair;

  /** Present in keyed chains. */
  private final @Nullable StoreRewrite rewrite;

  private StateUpgrade(
      TaskState state, Topology topology, @Nullable KeyType<Object> keyType, LongSupplier clock) {
    this.state = state;
    this.topology = topology;
    Layout layout = topology.layout();
    if (keyType == null) {
      rewrite = null;
      keyForm = null;
    } else if (layout.hasLegacyForm(layout.version())) {
      // Only tests run such a version, to create its state.
      rewrite = null;
      keyForm = new LegacyKeys(state, LegacyCodec.bindCodec(keyType.codec()));
    } else {
      if (!LegacyTables.hasStartedUpgrade(state)) {
        LegacyTables.startUpgrade(state, LegacyCodec.mayUseFormat(keyType.codec()));
      }
      rewrite = new StoreRewrite(state, keyType, layout.version());
      keyForm = new UpgradedKeys(state, keyType.codec(), rewrite, clock);
    }
    expiryRepair = keyForm == null ? null : new ExpiryRepair(state, keyForm.getEntryCodec());
  }

  /**
   * Returns null if no version has had the legacy form. No executor of an earlier version may use
   * {@code state} afterwards.
   *
   * @param clock the time through which entries have expired
   */
  public static @Nullable StateUpgrade open(
      TaskState state, Topology topology, @Nullable KeyType<Object> keyType, LongSupplier clock) {
    return topology.layout().hasLegacyHistory()
        ? new StateUpgrade(state, topology, keyType, clock)
        : null;
  }

  /** Returns the form that {@code state} has now, for a caller that must not upgrade it. */
  public static KeyForm readKeyForm(TaskState state, Layout layout, KeyType<Object> keyType) {
    if (!layout.hasLegacyHistory()) {
      return new CanonicalKeys(state, keyType.codec());
    }
    return LegacyTables.hasStartedUpgrade(state)
        ? new UpgradedKeys(state, keyType.codec(), /* rewrite= */ null, () -> 0)
        : new LegacyKeys(state, LegacyCodec.bindCodec(keyType.codec()));
  }

  /** Returns null, or a test of a table's name and a stored key: see {@link AlteredKeyCheck}. */
  public static @Nullable BiPredicate<String, Object> findAlteredKeyCheck(
      TaskState state, Layout layout, KeyType<Object> keyType) {
    AlteredKeyCheck check = AlteredKeyCheck.createIfNeeded(state, layout, keyType);
    return check == null ? null : check::mayHaveOtherText;
  }

  /** Returns the queue that a task has if it has written deadlines as earlier releases did. */
  public static DeadlineQueue openDeadlineQueue(
      TaskState state, BatchKeys keys, LongSupplier clock) {
    return new QueuedExpiry(state, keys, clock);
  }

  public static boolean isDeadlineQueue(String queueName) {
    return QueuedExpiry.isExpiryQueue(queueName);
  }

  /** Copies what follows the key in its wakeups, for a task whose tables have other numbers. */
  public static void copyDeadlineWakeup(Decoder source, Encoder target, int[] tableNumbers) {
    QueuedExpiry.copyWakeupEntry(source, target, tableNumbers);
  }

  /** Returns the stored bytes of a map in the form of earlier releases. */
  public static IndexedMap<Bytes, Bytes> openSlottedMap(KeyedTable table) {
    return new SlottedMap<>(table, StateExpiry.REMAINING_BYTES, StateExpiry.REMAINING_BYTES);
  }

  /** Returns whether a task with another share of the keys rebuilds the entries of a table. */
  public static boolean isDerivedTable(String tableName) {
    String kind = LegacyTables.getKind(tableName);
    return KeyVariants.containsTable(kind)
        || Set.of(KeyLengthProbe.TABLE_NAME, KeyConflicts.TABLE_NAME, LegacyTables.PROGRESS_TABLE)
            .contains(kind);
  }

  /** Returns whether the union of the tasks' tables must omit one that marks a finished scan. */
  public static boolean isStaleMarker(String tableName, List<List<String>> tableNamesByTask) {
    return KeyVariants.containsTable(tableName)
        || (tableName.equals(QueuedExpiry.REPAIRED_TABLE)
            && tableNamesByTask.stream().anyMatch(ExpiryRepair::hasUnrepairedDeadlines));
  }

  /** Returns the form of a keyed chain. */
  public KeyForm getKeyForm() {
    return Objects.requireNonNull(keyForm);
  }

  /**
   * Returns the encoder of the keys in such a table, if a version with the legacy form began it.
   */
  public static <K> Codec<K> wrapIndexCodec(
      TaskState state, Codec<K> codec, Predicate<Bytes> hasEntry) {
    return LegacyKeyCodec.wrapNameCodec(state, LegacyCodec.bindCodec(codec), hasEntry);
  }

  /**
   * Returns null, or a check of each record of {@code edge} and its key: see {@link
   * LegacyTimeCheck}.
   */
  public @Nullable BiConsumer<Object, Object> findKeyCheck(Edge edge) {
    LegacyTimeCheck check =
        LegacyForm.<@Nullable LegacyTimeCheck>call(
            () -> LegacyTimeCheck.createIfNeeded(topology, state.getSchemas(), edge));
    return check == null
        ? null
        : (record, key) -> LegacyForm.run(() -> check.checkKey(record, key));
  }

  /** Throws before a record or timer would miss some of the state of {@code key}. */
  public void checkKey(Object key) {
    if (rewrite != null) {
      rewrite.checkKey(key, getKeyForm().getEntryCodec());
    }
  }

  public boolean hasWork() {
    return isRewriting() || (expiryRepair != null && expiryRepair.hasWork());
  }

  /**
   * Returns whether the work that is left belongs to no block, so that checkpoints may divide it.
   */
  public boolean isRewriting() {
    return rewrite != null && rewrite.hasWork();
  }

  /**
   * Does what must precede the next call, and returns false if {@code shouldYield} cut that short.
   *
   * @param expiry null if the chain is not keyed
   */
  public boolean continueWork(@Nullable DeadlineQueue expiry, BooleanSupplier shouldYield) {
    while (expiry != null && runStep(expiry)) {
      if (shouldYield.getAsBoolean()) {
        return false;
      }
    }
    return true;
  }

  /** Has {@code key} continue with the state that its dead letters list as {@code choice}. */
  public void chooseState(Object key, int choice, long timeMs) {
    if (rewrite != null) {
      rewrite.chooseState(
          Bytes.wrap(getKeyForm().getEntryCodec().toByteArray(key)), choice, timeMs);
    }
  }

  /**
   * Returns {@code stages} with keys that stay in the shards that they have had since the first
   * version of {@code layout}. A key's text form may be derived from its codec's bytes.
   */
  public static List<Stage> retainShards(List<Stage> stages, Layout layout) {
    return layout.hasLegacyHistory()
        ? stages.stream().map(StateUpgrade::bindKeyText).toList()
        : stages;
  }

  private boolean runStep(DeadlineQueue expiry) {
    if (rewrite != null && rewrite.hasWork()) {
      rewrite.runStep(expiry);
    } else if (expiryRepair != null && expiryRepair.hasWork()) {
      expiryRepair.runStep(expiry);
    } else {
      return false;
    }
    return true;
  }

  private static Stage bindKeyText(Stage stage) {
    KeyType<Object> keyType = stage.keyType();
    if (keyType == null || !LegacyCodec.mayUseFormat(keyType.codec())) {
      return stage;
    }
    var bound =
        new KeyType<>(
            keyType.codec(),
            (key, text) -> LegacyForm.run(() -> keyType.textWriter().accept(key, text)));
    return new Stage(
        stage.index(),
        stage.name(),
        stage.operation(),
        stage.inputs(),
        bound,
        stage.stopsOnException());
  }
}
