package dev.ebb.runtime.keyed;

import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One stage's keyed state as objects on the heap. */
@SuppressWarnings({"unchecked", "NullAway"}) // Each name belongs to one descriptor.
public final class StateModel implements RandomCall.StateSource {
  private record Name(String stateName, @Nullable Object elementName) {}

  private final Map<Integer, Map<Name, Object>> entriesByKey = new HashMap<>();
  private Map<Name, Object> entries = Map.of();

  /** Keeps the writes of {@code call} unless it throws. */
  public void runTransaction(int key, Consumer<RandomCall.StateSource> call) {
    entries = new HashMap<>(entriesByKey.getOrDefault(key, Map.of()));
    call.accept(this);
    entriesByKey.put(key, entries);
  }

  @Override
  public <V> ValueState<V> getValue(ValueState.Descriptor<V> descriptor) {
    var name = new Name(descriptor.name(), null);
    return new ValueState<>() {
      @Override
      public V get() {
        return (V) entries.getOrDefault(name, descriptor.defaultValue());
      }

      @Override
      public void set(V value) {
        var _ = descriptor.codec().toByteArray(value); // It throws for a refused value.
        entries.put(name, value);
      }

      @Override
      public void clear() {
        entries.remove(name);
      }
    };
  }

  @Override
  public <M> BlobState<M> getBlobs(BlobState.Descriptor<M> descriptor) {
    return new BlobState<>() {
      @Override
      public void put(M name, byte[] content) {
        entries.put(new Name(descriptor.name(), name), content.clone());
      }

      @Override
      public int read(M name, int offset, byte[] target, int length) {
        byte[] content = (byte[]) entries.get(new Name(descriptor.name(), name));
        if (content != null && offset < content.length) {
          System.arraycopy(content, offset, target, 0, Math.min(length, content.length - offset));
        }
        return content == null ? -1 : content.length;
      }

      @Override
      public void remove(M name) {
        entries.remove(new Name(descriptor.name(), name));
      }
    };
  }

  @Override
  public <M, V> MapState<M, V> getMap(MapState.Descriptor<M, V> descriptor) {
    return new MapState<>() {
      @Override
      public @Nullable V get(M mapKey) {
        return (V) entries.get(new Name(descriptor.name(), mapKey));
      }

      @Override
      public void put(M mapKey, V value) {
        entries.put(new Name(descriptor.name(), mapKey), value);
      }

      @Override
      public void remove(M mapKey) {
        entries.remove(new Name(descriptor.name(), mapKey));
      }

      @Override
      public int size() {
        return getKeys().size();
      }

      @Override
      public List<M> getKeys() {
        return entries.keySet().stream()
            .filter(name -> name.stateName.equals(descriptor.name()))
            .map(name -> (M) name.elementName)
            .toList();
      }

      @Override
      public void clear() {
        getKeys().forEach(this::remove);
      }
    };
  }
}
