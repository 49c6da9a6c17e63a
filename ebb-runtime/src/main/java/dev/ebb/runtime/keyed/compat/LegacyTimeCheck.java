package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.DocumentOutline;
import dev.ebb.api.compat.FirstRelease;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.KeyCodecs;
import dev.ebb.runtime.keyed.ShardSelector;
import dev.ebb.runtime.schema.Schemas;
import dev.ebb.runtime.schema.StateSchemas;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stops a task before a record leaves its state of release 0.1.0 behind. That release parsed JSON
 * times as UTC, so an unchanged selector can now give another key, which may be in another task.
 */
final class LegacyTimeCheck {
  private final StateSchemas schemas;
  private final ShardSelector shardSelector = new ShardSelector();
  private final int shardCount;
  private final Edge edge;
  private final KeyType<Object> keyType;
  private final Codec<Object> keyCodec;

  private LegacyTimeCheck(
      Topology topology, StateSchemas schemas, Edge edge, KeyType<Object> keyType) {
    this.schemas = schemas;
    shardCount = topology.getShardCount(topology.graph().getChainIndex(edge.target()));
    this.edge = edge;
    this.keyType = keyType;
    keyCodec = KeyCodecs.toCanonical(keyType.codec());
  }

  /** Returns null unless {@code edge} has such times, in a version that release 0.1.0 has run. */
  static @Nullable LegacyTimeCheck createIfNeeded(
      Topology topology, StateSchemas schemas, Edge edge) {
    KeyType<Object> keyType = edge.getKeyType();
    return keyType != null
            && edge.input().keySelector() != null
            && hasKeyedState(topology.graph(), edge.target())
            && topology.layout().classHistory().catalogHash() == null
            && (hasOffsetTime(edge.input().codec()) || hasOffsetTime(keyType.codec()))
        ? new LegacyTimeCheck(topology, schemas, edge, keyType)
        : null;
  }

  /** Throws unless {@code key} finds the state that release 0.1.0 has kept for {@code record}. */
  void checkKey(Object record, Object key) {
    if (!schemas.hasSkippedSecondRelease()) {
      return;
    }
    try {
      Object legacyKey =
          FirstRelease.emulate(
              () ->
                  Objects.requireNonNull(edge.input().keySelector())
                      .apply(copyValue(edge.input().codec(), record)));
      // LegacyKeyCodec finds the key's form in UTC, but only within the task.
      boolean isFound =
          Arrays.equals(encodeInUtc(key), encodeInUtc(legacyKey))
              && shardSelector.selectShard(keyType, key, shardCount)
                  == shardSelector.selectShard(keyType, legacyKey, shardCount);
      if (!isFound) {
        throw new ChangedKeyError(
            ("stage '%s' gets the key '%s' where release 0.1.0, which parsed times as UTC, had"
                    + " '%s'. To keep the state, convert the time to UTC in the key selector, and"
                    + " deploy that with --allow-key-change. To start with the new keys, deploy any"
                    + " other version")
                .formatted(
                    edge.target().name(), keyType.formatKey(key), keyType.formatKey(legacyKey)));
      }
    } catch (RuntimeException _) {
      // Release 0.1.0 could store nothing for such a record.
    }
  }

  private byte[] encodeInUtc(Object key) {
    return keyCodec.toByteArray(FirstRelease.emulate(() -> copyValue(keyCodec, key)));
  }

  private static Object copyValue(Codec<Object> codec, Object value) {
    return codec.fromByteArray(codec.toByteArray(value));
  }

  private static boolean hasKeyedState(StageGraph graph, Stage target) {
    return graph.getChains().get(graph.getChainIndex(target)).stages().stream()
        .anyMatch(stage -> stage.operation() instanceof Stage.KeyedProcess);
  }

  private static boolean hasOffsetTime(Codec<?> codec) {
    return Schemas.listParts(codec.getSchema())
        .flatMap(
            schema ->
                schema instanceof Schema.Document(DocumentOutline outline)
                    ? outline.getParts().stream()
                    : Stream.empty())
        .anyMatch(
            part ->
                part.type().contains("OffsetDateTime") || part.type().contains("ZonedDateTime"));
  }
}
