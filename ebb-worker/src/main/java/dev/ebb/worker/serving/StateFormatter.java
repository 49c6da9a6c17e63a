package dev.ebb.worker.serving;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.StateDescriptor;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.keyed.IterableMap;
import dev.ebb.runtime.keyed.StageState;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns the current key's states into values, lists and maps of a bounded size.
 *
 * @param onElementRead receives the encoded size of each value, list element and map entry
 */
record StateFormatter(StageState state, IntConsumer onElementRead) {
  /** A larger map or list would hold up the worker's loop, so only its size is read. */
  private static final int MAX_ELEMENT_COUNT = 10_000;

  private static final int MAX_COLLECTION_BYTES = 8 << 20;

  /** A descriptor that the stage may use, with whether the task has used its name. */
  private record Candidate(
      String kind,
      String name,
      boolean isUsed,
      boolean hasCurrentSchema,
      Supplier<@Nullable Object> reader) {}

  /** Returns the states by name. */
  Map<String, @Nullable Object> readStates(List<StateDescriptor> descriptors) {
    // A read records its schema, so all candidates are classified first.
    Map<String, List<Candidate>> candidatesByName =
        descriptors.stream()
            .flatMap(descriptor -> findCandidate(descriptor).stream())
            .collect(Collectors.groupingBy(Candidate::name));
    var states = new TreeMap<String, @Nullable Object>();
    candidatesByName.forEach(
        (name, candidates) -> {
          List<Candidate> selected = selectCandidates(candidates);
          for (Candidate candidate : selected) {
            String label = selected.size() == 1 ? name : name + " (" + candidate.kind + ")";
            states.put(label, candidate.reader.get());
          }
        });
    return states;
  }

  /** Selects one descriptor per used kind. The others of that name belong to other stages. */
  private static List<Candidate> selectCandidates(List<Candidate> candidates) {
    var selectedByKind = new TreeMap<String, Candidate>();
    candidates.stream()
        .filter(Candidate::isUsed)
        .sorted(Comparator.comparing(Candidate::hasCurrentSchema).reversed())
        .forEach(candidate -> selectedByKind.putIfAbsent(candidate.kind, candidate));
    return selectedByKind.isEmpty()
        ? List.of(candidates.getFirst())
        : List.copyOf(selectedByKind.values());
  }

  private Optional<Candidate> findCandidate(StateDescriptor descriptor) {
    return switch (descriptor) {
      case ValueState.Descriptor<?> value ->
          Optional.of(
              createCandidate("value", value.name(), value.codec(), () -> readValue(value)));
      case ListState.Descriptor<?> list ->
          Optional.of(createCandidate("list", list.name(), list.codec(), () -> readList(list)));
      case MapState.Descriptor<?, ?> map ->
          Optional.of(
              createMapCandidate(
                  "map", map.name(), map.keyCodec(), map.valueCodec(), () -> state.getHandle(map)));
      case SortedMapState.Descriptor<?, ?> map ->
          Optional.of(
              createMapCandidate(
                  "sorted",
                  map.name(),
                  map.keyCodec(),
                  map.valueCodec(),
                  () -> state.getHandle(map)));
      default -> Optional.empty();
    };
  }

  @SuppressWarnings("unchecked") // The handle and the codecs are of one descriptor.
  private <M, V> Candidate createMapCandidate(
      String kind,
      String name,
      Codec<M> keyCodec,
      Codec<V> valueCodec,
      Supplier<MapState<?, ?>> handle) {
    return createCandidate(
        kind,
        name,
        valueCodec,
        () -> readMap((IterableMap<M, V>) handle.get(), keyCodec, valueCodec));
  }

  private Candidate createCandidate(
      String kind, String name, Codec<?> codec, Supplier<@Nullable Object> reader) {
    var current = state.findCurrentSchema(kind, name);
    return new Candidate(
        kind, name, current.isPresent(), current.equals(Optional.of(codec.getSchema())), reader);
  }

  private <V> @Nullable V readValue(ValueState.Descriptor<V> descriptor) {
    V value = state.findValue(descriptor);
    if (value != null) {
      onElementRead.accept(descriptor.codec().toByteArray(value).length);
    }
    return value;
  }

  private <V> Object readList(ListState.Descriptor<V> descriptor) {
    ListState<V> list = state.getHandle(descriptor);
    int size = list.size();
    if (size > MAX_ELEMENT_COUNT) {
      return Map.of("size", size);
    }
    var elements = new ArrayList<V>();
    long sizeBytes = 0;
    for (int index = 0; index < size; index++) {
      V element = list.get(index);
      int elementBytes = descriptor.codec().toByteArray(element).length;
      onElementRead.accept(elementBytes);
      sizeBytes += elementBytes;
      if (sizeBytes > MAX_COLLECTION_BYTES) {
        return Map.of("size", size);
      }
      elements.add(element);
    }
    return elements;
  }

  private <M, V> Object readMap(IterableMap<M, V> map, Codec<M> keyCodec, Codec<V> valueCodec) {
    if (map.size() > MAX_ELEMENT_COUNT) {
      return Map.of("size", map.size());
    }
    var entries = new ArrayList<Map<String, @Nullable Object>>();
    var valuesByText = new LinkedHashMap<String, @Nullable Object>();
    long[] sizeBytes = {0};
    boolean isComplete =
        map.visitKeys(
            key -> {
              V value = map.get(key);
              int entryBytes =
                  keyCodec.toByteArray(key).length
                      + (value == null ? 0 : valueCodec.toByteArray(value).length);
              onElementRead.accept(entryBytes);
              sizeBytes[0] += entryBytes;
              var entry = new LinkedHashMap<String, @Nullable Object>();
              entry.put("key", key);
              entry.put("value", value);
              entries.add(entry);
              if (isScalar(key)) {
                valuesByText.put(key.toString(), value);
              }
              return sizeBytes[0] <= MAX_COLLECTION_BYTES;
            });
    if (!isComplete) {
      return Map.of("size", map.size());
    }
    return valuesByText.size() == entries.size() ? valuesByText : entries;
  }

  private static boolean isScalar(Object key) {
    return switch (key) {
      case String _, Number _, Boolean _, Character _, Enum<?> _, UUID _, Temporal _ -> true;
      default -> false;
    };
  }
}
