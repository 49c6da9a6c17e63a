package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.StatePrefetcher;
import dev.ebb.api.state.ValueState;
import dev.ebb.state.StateUnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state of one stage in one task, as seen by the current key. */
public final class StageState implements StatePrefetcher {
  private final TaskState state;
  private final String stageName;
  private final BatchKeys keys;
  private final StateExpiry expiry;

  private final RecentHandles handles = new RecentHandles();
  private List<Prefetchable> prefetchedStates = List.of();

  public StageState(TaskState state, String stageName, BatchKeys keys, StateExpiry expiry) {
    this.state = state;
    this.stageName = stageName;
    this.keys = keys;
    this.expiry = expiry;
  }

  public <V> ValueState<V> getHandle(ValueState.Descriptor<V> descriptor) {
    ValueState<V> handle = handles.findHandle(descriptor);
    return handle != null ? handle : handles.addHandle(descriptor, createHandle(descriptor));
  }

  public <M, V> MapState<M, V> getHandle(MapState.Descriptor<M, V> descriptor) {
    MapState<M, V> handle = handles.findHandle(descriptor);
    return handle != null ? handle : handles.addHandle(descriptor, createHandle(descriptor));
  }

  public <V> ListState<V> getHandle(ListState.Descriptor<V> descriptor) {
    ListState<V> handle = handles.findHandle(descriptor);
    return handle != null ? handle : handles.addHandle(descriptor, createHandle(descriptor));
  }

  public <M> BlobState<M> getHandle(BlobState.Descriptor<M> descriptor) {
    BlobState<M> handle = handles.findHandle(descriptor);
    return handle != null ? handle : handles.addHandle(descriptor, createHandle(descriptor));
  }

  /** Returns the current key's value, or null instead of the default if it is not set. */
  public <V> @Nullable V findValue(ValueState.Descriptor<V> descriptor) {
    V value =
        getHandle(descriptor) instanceof ExpiringValue<V> expiring ? expiring.findOwnValue() : null;
    return value != null
        ? value
        : openValue(
                descriptor, addTag(getTableName("value", descriptor.name()), descriptor.codec()))
            .find();
  }

  /** Has the next accesses choose their stored form again, as another revision may run them. */
  public void clearHandles() {
    handles.clear();
  }

  /** Returns the current version's schema of a state's values, if the task has used that state. */
  public Optional<Schema> findCurrentSchema(String kind, String stateName) {
    return state.getSchemas().findCurrentSchema(getTableName(kind, stateName));
  }

  /**
   * Starts a batch of {@code keyCount}, and returns whether it needs {@link #prefetchOwnEntries}.
   */
  public boolean selectOwnEntries(int keyCount) {
    prefetchedStates = handles.selectPrefetches(keyCount);
    return !prefetchedStates.isEmpty();
  }

  /** Hints at the current key's entries in the frequently used states that are outside the rows. */
  public void prefetchOwnEntries() {
    try {
      for (Prefetchable handle : prefetchedStates) {
        handle.prefetch();
      }
    } catch (StateUnavailableException _) {
      abandonHint();
    }
  }

  @Override
  public <M> void prefetch(MapState.Descriptor<M, ?> descriptor, M mapKey) {
    try {
      if (getHandle(descriptor) instanceof LayeredMap<M, ?> map) {
        map.hashed().prefetchMapping(mapKey);
      }
    } catch (StateUnavailableException _) {
      abandonHint();
    }
  }

  @Override
  public <M> void prefetch(BlobState.Descriptor<M> descriptor, M name, int offset) {
    try {
      if (getHandle(descriptor) instanceof StoredBlobs<M> blobs) {
        blobs.select(name).addPrefetch(offset);
      }
    } catch (StateUnavailableException _) {
      abandonHint();
    }
  }

  /** Ends a read of the {@link KeyForm} or of a map's header, for which a hint does not wait. */
  private void abandonHint() {
    keys.rollback();
    keys.getForm().onHintAbandoned();
  }

  private <V> ValueState<V> createHandle(ValueState.Descriptor<V> descriptor) {
    String tableName = getTableName("value", descriptor.name());
    Codec<V> codec = addTag(tableName, descriptor.codec());
    StoredValue<V> stored = openValue(descriptor, codec).specialize();
    boolean isExpiring = usesExpiringTable(tableName, descriptor.ttl() != null);
    QueuedExpiry.Writer writer =
        findQueueWriter(
            QueuedExpiry.Kind.VALUE, descriptor.name(), isExpiring ? null : descriptor.ttl());
    ValueState<V> plain =
        writer == null ? stored : new QueuedTtlStates.QueuedValue<>(stored, writer);
    return isExpiring
        ? new ExpiringValue<>(
            openExpiringTable(tableName),
            codec,
            expiry.createTtl(stageName, descriptor.ttl()),
            plain)
        : plain;
  }

  private <V> StoredValue<V> openValue(ValueState.Descriptor<V> descriptor, Codec<V> codec) {
    return new StoredValue<>(
        state,
        keys,
        "",
        stageName + "/" + descriptor.name(),
        codec,
        descriptor.createDefaultFactory());
  }

  private <M, V> MapState<M, V> createHandle(MapState.Descriptor<M, V> descriptor) {
    String tableName = getTableName("map", descriptor.name());
    KeyForm.NamedTable<M> named = openNamedTable(tableName, descriptor.keyCodec());
    Codec<M> keyCodec = named.nameCodec();
    Codec<V> valueCodec = addTag(tableName, descriptor.valueCodec());
    Function<@Nullable Duration, IndexedMap<M, V>> slotted =
        ttl -> {
          var stored = new SlottedMap<>(openTable(named.tableName()), keyCodec, valueCodec);
          QueuedExpiry.Writer writer =
              findQueueWriter(QueuedExpiry.Kind.MAP, descriptor.name(), ttl);
          return writer == null
              ? stored
              : new QueuedTtlStates.QueuedMap<>(stored, keyCodec, writer);
        };
    if (!usesExpiringTable(tableName, /* isPreferred= */ true)) {
      return slotted.apply(descriptor.ttl());
    }
    Ttl ttl = expiry.createTtl(stageName, descriptor.ttl());
    return new LayeredMap<>(
        new LazyHandle<>(state.getTable(named.tableName()), () -> slotted.apply(null)),
        new HashedMap<>(openExpiringTable(tableName), keyCodec, valueCodec, ttl),
        ttl);
  }

  private <V> ListState<V> createHandle(ListState.Descriptor<V> descriptor) {
    String tableName = getTableName("list", descriptor.name());
    Codec<V> codec = addTag(tableName, descriptor.codec());
    if (usesExpiringTable(tableName, descriptor.ttl() != null)) {
      return new LayeredList<>(
          new LazyHandle<>(
              state.getTable(tableName), () -> new StoredList<>(openTable(tableName), codec, null)),
          new StoredList<>(
              openExpiringTable(tableName), codec, expiry.createTtl(stageName, descriptor.ttl())));
    }
    var stored = new StoredList<>(openTable(tableName), codec, null);
    QueuedExpiry.Writer writer =
        findQueueWriter(QueuedExpiry.Kind.LIST, descriptor.name(), descriptor.ttl());
    return writer == null ? stored : new QueuedTtlStates.QueuedList<>(stored, writer);
  }

  private <M> BlobState<M> createHandle(BlobState.Descriptor<M> descriptor) {
    String tableName = getTableName("blob", descriptor.name());
    KeyForm.NamedTable<M> named = openNamedTable(tableName, descriptor.nameCodec());
    Function<@Nullable Duration, BlobState<M>> plain =
        ttl -> {
          var stored = new StoredBlobs<>(openTable(named.tableName()), named.nameCodec());
          QueuedExpiry.Writer writer =
              findQueueWriter(QueuedExpiry.Kind.BLOB, descriptor.name(), ttl);
          return writer == null ? stored : new QueuedTtlStates.QueuedBlobs<>(stored, writer);
        };
    return usesExpiringTable(tableName, descriptor.ttl() != null)
        ? new ExpiringBlobs<>(
            new StoredBlobs<>(openExpiringTable(tableName), named.nameCodec()),
            expiry.createTtl(stageName, descriptor.ttl()),
            new LazyHandle<>(state.getTable(named.tableName()), () -> plain.apply(null)))
        : plain.apply(descriptor.ttl());
  }

  /**
   * Returns whether a state has a table with deadlines, or gets one if that {@code isPreferred}. A
   * form that selects a key's encoding by its entries cannot have them dropped at an unlogged time.
   */
  private boolean usesExpiringTable(String tableName, boolean isPreferred) {
    return expiry.getTable(tableName).exists()
        || (isPreferred && !ReplayRules.QUEUED_EXPIRY.isActive() && !keys.getForm().readsStore());
  }

  private KeyedTable openExpiringTable(String tableName) {
    if (!expiry.getTable(tableName).exists()) {
      clearHandles(); // Another descriptor's handle may ignore this table.
    }
    return new KeyedTable(state, expiry.openTable(tableName), keys);
  }

  private <M> KeyForm.NamedTable<M> openNamedTable(String tableName, Codec<M> codec) {
    // A deploy cannot check the descriptors that a call creates.
    state.getSchemas().checkKeyCodec(tableName, codec);
    return keys.getForm().openNamedTable(tableName, codec, keys::getCurrent);
  }

  private <V> Codec<V> addTag(String tableName, Codec<V> codec) {
    return state.getSchemas().addTag(tableName, codec);
  }

  private String getTableName(String kind, String stateName) {
    return kind + '/' + stageName + '/' + stateName;
  }

  private KeyedTable openTable(String tableName) {
    return new KeyedTable(state, state.openTable(tableName), keys);
  }

  private QueuedExpiry.@Nullable Writer findQueueWriter(
      QueuedExpiry.Kind kind, String stateName, @Nullable Duration ttl) {
    QueuedExpiry queued = expiry.getQueued();
    QueuedExpiry.Writer removedTtl = queued.findRemovedTtl(kind, stageName, stateName);
    if (ttl == null) {
      return removedTtl;
    }
    if (removedTtl == null) {
      clearHandles(); // Another descriptor's handle may ignore this state's deadlines.
    }
    return queued.openTtl(kind, stageName, stateName, ttl, keys::openHistory);
  }
}
