package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.keyed.compat.QueuedTtlStates;
import dev.ebb.runtime.keyed.compat.SlottedMap;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the stored form of each of a stage's states, by its descriptor and the task's tables.
 *
 * @param stateCheck takes the kind and the name of a state, and throws if the stage may not use it
 * @param onTableAdded runs when a state gets a table that earlier handles of it would ignore
 */
record HandleFactory(
    TaskState state,
    String stageName,
    BatchKeys keys,
    StateExpiry expiry,
    BiConsumer<String, String> stateCheck,
    Runnable onTableAdded) {
  <V> ValueState<V> createHandle(ValueState.Descriptor<V> descriptor) {
    String tableName = admitState("value", descriptor.name());
    Codec<V> codec = addTag(tableName, descriptor.codec());
    StoredValue<V> stored = openValue(descriptor, codec).specialize();
    boolean isExpiring = usesExpiringTable(tableName, descriptor.ttl() != null);
    DeadlineQueue.Writer writer =
        findQueueWriter(
            DeadlineQueue.Kind.VALUE, descriptor.name(), isExpiring ? null : descriptor.ttl());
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

  /** Returns the part of a value that has no deadline in its entry. */
  <V> StoredValue<V> openValue(ValueState.Descriptor<V> descriptor) {
    return openValue(
        descriptor, addTag(getTableName("value", descriptor.name()), descriptor.codec()));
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

  <M, V> MapState<M, V> createHandle(MapState.Descriptor<M, V> descriptor) {
    String tableName = admitState("map", descriptor.name());
    KeyForm.NamedTable<M> named = openNamedTable(tableName, descriptor.keyCodec());
    Codec<M> keyCodec = named.nameCodec();
    Codec<V> valueCodec = addTag(tableName, descriptor.valueCodec());
    Function<@Nullable Duration, IndexedMap<M, V>> slotted =
        ttl -> {
          var stored = new SlottedMap<>(openTable(named.tableName()), keyCodec, valueCodec);
          DeadlineQueue.Writer writer =
              findQueueWriter(DeadlineQueue.Kind.MAP, descriptor.name(), ttl);
          return writer == null
              ? stored
              : new QueuedTtlStates.QueuedMap<>(stored, keyCodec, writer);
        };
    if (!usesExpiringTable(tableName, /* isPreferred= */ true)) {
      return slotted.apply(descriptor.ttl());
    }
    Ttl ttl = expiry.createMapTtl(stageName, descriptor.name(), descriptor.ttl());
    return new LayeredMap<>(
        new LazyHandle<>(state.getTable(named.tableName()), () -> slotted.apply(null)),
        new HashedMap<>(openExpiringTable(tableName), keyCodec, valueCodec, ttl),
        ttl);
  }

  <M, V> SortedMapState<M, V> createHandle(SortedMapState.Descriptor<M, V> descriptor) {
    String tableName = admitState("sorted", descriptor.name());
    state.getSchemas().checkKeyCodec(tableName, descriptor.keyCodec());
    return new StoredSortedMap<>(
        openTable(tableName), descriptor.keyCodec(), addTag(tableName, descriptor.valueCodec()));
  }

  <V> ListState<V> createHandle(ListState.Descriptor<V> descriptor) {
    String tableName = admitState("list", descriptor.name());
    Codec<V> codec = addTag(tableName, descriptor.codec());
    if (usesExpiringTable(tableName, descriptor.ttl() != null)) {
      return new LayeredList<>(
          new LazyHandle<>(
              state.getTable(tableName), () -> new StoredList<>(openTable(tableName), codec, null)),
          new StoredList<>(
              openExpiringTable(tableName), codec, expiry.createTtl(stageName, descriptor.ttl())));
    }
    var stored = new StoredList<>(openTable(tableName), codec, null);
    DeadlineQueue.Writer writer =
        findQueueWriter(DeadlineQueue.Kind.LIST, descriptor.name(), descriptor.ttl());
    return writer == null ? stored : new QueuedTtlStates.QueuedList<>(stored, writer);
  }

  <M> BlobState<M> createHandle(BlobState.Descriptor<M> descriptor) {
    String tableName = admitState("blob", descriptor.name());
    KeyForm.NamedTable<M> named = openNamedTable(tableName, descriptor.nameCodec());
    Function<@Nullable Duration, BlobState<M>> plain =
        ttl -> {
          var stored = new StoredBlobs<>(openTable(named.tableName()), named.nameCodec());
          DeadlineQueue.Writer writer =
              findQueueWriter(DeadlineQueue.Kind.BLOB, descriptor.name(), ttl);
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
    return expiry.getTable(tableName).exists() || (isPreferred && !keys.getForm().readsStore());
  }

  private KeyedTable openExpiringTable(String tableName) {
    if (!expiry.getTable(tableName).exists()) {
      onTableAdded.run();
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

  /** Returns the name of the state's table. */
  private String admitState(String kind, String stateName) {
    stateCheck.accept(kind, stateName);
    String tableName = getTableName(kind, stateName);
    state.admitState(tableName);
    return tableName;
  }

  String getTableName(String kind, String stateName) {
    return kind + '/' + stageName + '/' + stateName;
  }

  private KeyedTable openTable(String tableName) {
    return new KeyedTable(state, state.openTable(tableName), keys);
  }

  private DeadlineQueue.@Nullable Writer findQueueWriter(
      DeadlineQueue.Kind kind, String stateName, @Nullable Duration ttl) {
    DeadlineQueue queued = expiry.getQueued();
    DeadlineQueue.Writer removedTtl = queued.findRemovedTtl(kind, stageName, stateName);
    if (ttl == null) {
      return removedTtl;
    }
    if (removedTtl == null) {
      onTableAdded.run();
    }
    return queued.openTtl(kind, stageName, stateName, ttl);
  }
}
