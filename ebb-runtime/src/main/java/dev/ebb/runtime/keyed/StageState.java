package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.StatePrefetcher;
import dev.ebb.api.state.ValueState;
import dev.ebb.state.StateUnavailableException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The state of one stage in one task, as seen by the current key. */
public final class StageState implements StatePrefetcher {
  private final TaskState state;
  private final String stageName;
  private final BatchKeys keys;
  private final StateExpiry expiry;

  /** Descriptors and their handles, alternating. A stage has few, so a scan beats hashing. */
  private final Object[] recentHandles = new Object[16];

  private int recentHandleCount;

  public StageState(TaskState state, String stageName, BatchKeys keys, StateExpiry expiry) {
    this.state = state;
    this.stageName = stageName;
    this.keys = keys;
    this.expiry = expiry;
  }

  public <V> ValueState<V> getHandle(ValueState.Descriptor<V> descriptor) {
    ValueState<V> handle = findHandle(descriptor);
    return handle != null ? handle : addHandle(descriptor, createHandle(descriptor));
  }

  public <M, V> MapState<M, V> getHandle(MapState.Descriptor<M, V> descriptor) {
    MapState<M, V> handle = findHandle(descriptor);
    return handle != null ? handle : addHandle(descriptor, createHandle(descriptor));
  }

  public <V> ListState<V> getHandle(ListState.Descriptor<V> descriptor) {
    ListState<V> handle = findHandle(descriptor);
    return handle != null ? handle : addHandle(descriptor, createHandle(descriptor));
  }

  public <M> BlobState<M> getHandle(BlobState.Descriptor<M> descriptor) {
    BlobState<M> handle = findHandle(descriptor);
    return handle != null ? handle : addHandle(descriptor, createHandle(descriptor));
  }

  /** Returns the current key's value, or null instead of the default if it is not set. */
  public <V> @Nullable V findValue(ValueState.Descriptor<V> descriptor) {
    return openValue(descriptor).find();
  }

  /** Returns the current version's schema of a state's values, if the task has used that state. */
  public Optional<Schema> findCurrentSchema(String kind, String stateName) {
    return state.getSchemas().findCurrentSchema(getTableName(kind, stateName));
  }

  /** Returns whether the stage has lately used a list, or values that are outside the rows. */
  public boolean hasOwnEntries() {
    for (int index = 1; index < recentHandleCount; index += 2) {
      if (recentHandles[index] instanceof StoredList<?>
          || (recentHandles[index] instanceof StoredValue<?> value && value.hasOwnEntries())) {
        return true;
      }
    }
    return false;
  }

  /** Hints at the current key's entries in those states. */
  public void prefetchOwnEntries() {
    try {
      addOwnEntryHints();
    } catch (StateUnavailableException _) {
      abandonHint();
    }
  }

  private void addOwnEntryHints() {
    for (int index = 1; index < recentHandleCount; index += 2) {
      if (recentHandles[index] instanceof StoredValue<?> value) {
        value.prefetch();
      } else if (recentHandles[index] instanceof StoredList<?> list) {
        list.prefetch();
      }
    }
  }

  @Override
  public <M> void prefetch(MapState.Descriptor<M, ?> descriptor, M mapKey) {
    try {
      if (getHandle(descriptor) instanceof StoredMap<M, ?> map) {
        map.selectMapping(mapKey).addPrefetch(0);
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

  /** Ends a read of the {@link KeyForm}, for which a hint does not wait. */
  private void abandonHint() {
    keys.rollback();
    keys.getForm().onHintAbandoned();
  }

  <V> StoredList<V> openList(ListState.Descriptor<V> descriptor) {
    return new StoredList<>(
        openTable(getTableName("list", descriptor.name())),
        addTag("list", descriptor.name(), descriptor.codec()));
  }

  private <V> StoredValue<V> openValue(ValueState.Descriptor<V> descriptor) {
    return new StoredValue<>(
        state,
        keys,
        "",
        stageName + "/" + descriptor.name(),
        addTag("value", descriptor.name(), descriptor.codec()),
        descriptor.createDefaultFactory());
  }

  private <V> ValueState<V> createHandle(ValueState.Descriptor<V> descriptor) {
    StoredValue<V> stored = openValue(descriptor).specialize();
    StateExpiry.Ttl ttl = findTtl(StateExpiry.Kind.VALUE, descriptor.name(), descriptor.ttl());
    return ttl == null ? stored : new ExpiringStates.ExpiringValue<>(stored, ttl);
  }

  private <M, V> MapState<M, V> createHandle(MapState.Descriptor<M, V> descriptor) {
    KeyForm.NamedTable<M> named = openNamedTable("map", descriptor.name(), descriptor.keyCodec());
    KeyedTable table = openTable(named.tableName());
    Codec<M> keyCodec = named.nameCodec();
    var stored =
        new StoredMap<>(table, keyCodec, addTag("map", descriptor.name(), descriptor.valueCodec()));
    StateExpiry.Ttl ttl = findTtl(StateExpiry.Kind.MAP, descriptor.name(), descriptor.ttl());
    return ttl == null ? stored : new ExpiringStates.ExpiringMap<>(stored, keyCodec, ttl);
  }

  private <V> ListState<V> createHandle(ListState.Descriptor<V> descriptor) {
    StoredList<V> stored = openList(descriptor);
    StateExpiry.Ttl ttl = findTtl(StateExpiry.Kind.LIST, descriptor.name(), descriptor.ttl());
    return ttl == null ? stored : new ExpiringStates.ExpiringList<>(stored, ttl);
  }

  private <M> BlobState<M> createHandle(BlobState.Descriptor<M> descriptor) {
    KeyForm.NamedTable<M> named = openNamedTable("blob", descriptor.name(), descriptor.nameCodec());
    var stored = new StoredBlobs<>(openTable(named.tableName()), named.nameCodec());
    StateExpiry.Ttl ttl = findTtl(StateExpiry.Kind.BLOB, descriptor.name(), descriptor.ttl());
    return ttl == null ? stored : new ExpiringStates.ExpiringBlobs<>(stored, ttl);
  }

  /** Expiry has the stored bytes of the names. */
  private <M> KeyForm.NamedTable<M> openNamedTable(String kind, String stateName, Codec<M> codec) {
    String tableName = getTableName(kind, stateName);
    if (codec.equals(StateExpiry.REMAINING_BYTES)) {
      return new KeyForm.NamedTable<>(tableName, codec);
    }
    // A deploy cannot check the descriptors that a call creates.
    state.getSchemas().checkKeyCodec(tableName, codec);
    return keys.getForm().openNamedTable(tableName, codec, keys::getCurrent);
  }

  /** Expiry moves stored values as they are, with their tags. */
  private <V> Codec<V> addTag(String kind, String stateName, Codec<V> codec) {
    return codec.equals(StateExpiry.REMAINING_BYTES)
        ? codec
        : state.getSchemas().addTag(getTableName(kind, stateName), codec);
  }

  private String getTableName(String kind, String stateName) {
    return kind + '/' + stageName + '/' + stateName;
  }

  private KeyedTable openTable(String tableName) {
    return new KeyedTable(state, state.openTable(tableName), keys);
  }

  private StateExpiry.@Nullable Ttl findTtl(
      StateExpiry.Kind kind, String stateName, @Nullable Duration ttl) {
    StateExpiry.Ttl removedTtl = expiry.findRemovedTtl(kind, stageName, stateName);
    if (ttl == null) {
      return removedTtl;
    }
    if (removedTtl == null) {
      recentHandleCount = 0; // Another descriptor's handle may ignore this state's deadlines.
    }
    return expiry.openTtl(kind, stageName, stateName, ttl, keys::openHistory);
  }

  // A descriptor fixes its handle's type, and a miss on an equal descriptor only costs time.
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals", "ReferenceEquality"})
  private <H> @Nullable H findHandle(Object descriptor) {
    for (int index = 0; index < recentHandleCount; index += 2) {
      if (recentHandles[index] == descriptor) {
        return (H) recentHandles[index + 1];
      }
    }
    return null;
  }

  /** A handle has no state of its own, so one that does not fit is simply created again. */
  private <H> H addHandle(Object descriptor, H handle) {
    if (recentHandleCount == recentHandles.length) {
      recentHandleCount = 0;
    }
    recentHandles[recentHandleCount++] = descriptor;
    recentHandles[recentHandleCount++] = handle;
    return handle;
  }
}
