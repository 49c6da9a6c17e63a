package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.StatePrefetcher;
import dev.ebb.api.state.ValueState;
import dev.ebb.state.StateUnavailableException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The state of one stage in one task, as seen by the current key. */
@SuppressWarnings("unchecked") // A descriptor fixes the type of its handle.
public final class StageState implements StatePrefetcher {
  private final TaskState state;
  private final BatchKeys keys;
  private final HandleFactory factory;

  private final RecentHandles handles = new RecentHandles();
  private List<Prefetchable> prefetchedStates = List.of();

  /** The last argument of {@link #hasMap}, which each call may repeat, and its tables. */
  private @Nullable String checkedMapName;

  private List<TaskState.Table> checkedMapTables = List.of();

  /** Opens a stage that may use any state. */
  public StageState(TaskState state, String stageName, BatchKeys keys, StateExpiry expiry) {
    this(state, stageName, keys, expiry, (_, _) -> {});
  }

  /** {@code stateCheck} takes the kind and the name of each state that is used, and may throw. */
  public StageState(
      TaskState state,
      String stageName,
      BatchKeys keys,
      StateExpiry expiry,
      BiConsumer<String, String> stateCheck) {
    this.state = state;
    this.keys = keys;
    factory = new HandleFactory(state, stageName, keys, expiry, stateCheck, handles::clear);
  }

  @SuppressWarnings("NullAway")
  public <V> ValueState<V> getHandle(ValueState.Descriptor<V> descriptor) {
    RecentHandles.Slot slot = handles.findSlot(descriptor);
    return slot != null
        ? (ValueState<V>) slot.value
        : handles.addHandle(descriptor, factory.createHandle(descriptor));
  }

  public <M, V> MapState<M, V> getHandle(MapState.Descriptor<M, V> descriptor) {
    RecentHandles.Slot slot = handles.findSlot(descriptor);
    return slot != null
        ? (MapState<M, V>) slot.handle
        : handles.addHandle(descriptor, factory.createHandle(descriptor));
  }

  public <M, V> SortedMapState<M, V> getHandle(SortedMapState.Descriptor<M, V> descriptor) {
    RecentHandles.Slot slot = handles.findSlot(descriptor);
    return slot != null
        ? (SortedMapState<M, V>) slot.handle
        : handles.addHandle(descriptor, factory.createHandle(descriptor));
  }

  public <V> ListState<V> getHandle(ListState.Descriptor<V> descriptor) {
    RecentHandles.Slot slot = handles.findSlot(descriptor);
    return slot != null
        ? (ListState<V>) slot.handle
        : handles.addHandle(descriptor, factory.createHandle(descriptor));
  }

  @SuppressWarnings("NullAway")
  public <M> BlobState<M> getHandle(BlobState.Descriptor<M> descriptor) {
    RecentHandles.Slot slot = handles.findSlot(descriptor);
    return slot != null
        ? (BlobState<M>) slot.blobs
        : handles.addHandle(descriptor, factory.createHandle(descriptor));
  }

  /** Returns the current key's value, or null instead of the default if it is not set. */
  public <V> @Nullable V findValue(ValueState.Descriptor<V> descriptor) {
    V value =
        getHandle(descriptor) instanceof ExpiringValue<V> expiring ? expiring.findOwnValue() : null;
    return value != null ? value : factory.openValue(descriptor).find();
  }

  /** Returns whether the task has a table of the map {@code stateName}, in any form. */
  public boolean hasMap(String stateName) {
    if (!stateName.equals(checkedMapName)) {
      String tableName = factory.getTableName("map", stateName);
      checkedMapTables = List.of(state.getTable(tableName), factory.expiry().getTable(tableName));
      checkedMapName = stateName;
    }
    return checkedMapTables.getFirst().exists() || checkedMapTables.getLast().exists();
  }

  /** Returns the current version's schema of a state's values, if the task has used that state. */
  public Optional<Schema> findCurrentSchema(String kind, String stateName) {
    return state.getSchemas().findCurrentSchema(factory.getTableName(kind, stateName));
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
}
