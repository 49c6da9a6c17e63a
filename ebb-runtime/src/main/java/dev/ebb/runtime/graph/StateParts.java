package dev.ebb.runtime.graph;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.StateDescriptor;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.metadata.Layout;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What all kinds of state have in common. {@code keyCodec} is that of a map's keys or of names. */
public record StateParts(
    String kind,
    String name,
    @Nullable Codec<?> keyCodec,
    Codec<?> valueCodec,
    @Nullable Duration ttl) {
  private static StateParts of(StateDescriptor descriptor) {
    String name = descriptor.name();
    return switch (descriptor) {
      case ValueState.Descriptor<?> value ->
          new StateParts("value", name, null, value.codec(), value.ttl());
      case ListState.Descriptor<?> list ->
          new StateParts("list", name, null, list.codec(), list.ttl());
      case MapState.Descriptor<?, ?> map ->
          new StateParts("map", name, map.keyCodec(), map.valueCodec(), map.ttl());
      case SortedMapState.Descriptor<?, ?> map ->
          new StateParts("sorted", name, map.keyCodec(), map.valueCodec(), null);
      case BlobState.Descriptor<?> blobs ->
          new StateParts("blob", name, blobs.nameCodec(), Codecs.BYTES, blobs.ttl());
    };
  }

  /** Returns the states that the function of {@code stage} declares, or the stage's buffer. */
  public static List<StateParts> listAll(Stage stage) {
    return switch (stage.operation()) {
      case Stage.KeyedProcess(var function) ->
          DeclaredStates.of(function).listDescriptors().stream().map(StateParts::of).toList();
      case Stage.AsyncMap _ -> List.of(ofBuffer("calls", stage));
      case Stage.Combine _ -> List.of(ofBuffer("groups", stage));
      default -> List.of();
    };
  }

  /** Returns null for a sorted map too, whose keys have an encoding of their own. */
  public @Nullable Codec<?> findStoredKeyCodec() {
    return kind.equals("sorted") ? null : keyCodec;
  }

  public String formatName() {
    return Layout.StateDescriptor.formatName(kind, name);
  }

  private static StateParts ofBuffer(String name, Stage stage) {
    return new StateParts("buffer", name, null, stage.inputs().getFirst().codec(), null);
  }
}
