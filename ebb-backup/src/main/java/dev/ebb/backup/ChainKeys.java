package dev.ebb.backup;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.ShardSelector;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the new shards of a chain's stored keys. A shard depends on the key's text form, which only
 * the pipeline's code can compute. If a deploy has removed the keyed stages, or a key's variant, an
 * earlier version's code still can.
 */
final class ChainKeys {
  private static final Logger LOG = LoggerFactory.getLogger(ChainKeys.class);

  private final OfflineVersions versions;
  private final int chainIndex;
  private final boolean isLossAllowed;
  private final ShardSelector shardSelector = new ShardSelector();
  private long lostEntryCount;
  private long alteredEntryCount;

  ChainKeys(OfflineVersions versions, int chainIndex, boolean isLossAllowed) {
    this.versions = versions;
    this.chainIndex = chainIndex;
    this.isLossAllowed = isLossAllowed;
  }

  /** Returns the key type of the latest version that has one and still loads. */
  @Nullable KeyType<Object> findKeyType() {
    return listKeyedStages().isEmpty()
        ? null
        : versions.streamVersions().flatMap(this::streamKeyType).findFirst().orElse(null);
  }

  /** Returns the hash of a key of {@code oldShard} that {@link #findKeyType} cannot decode. */
  OptionalInt findHash(Bytes encodedKey, int oldShard) {
    int oldShardCount = versions.getCurrent().getShardCount(chainIndex);
    return versions
        .streamVersions()
        .flatMap(
            topology ->
                streamKeyType(topology)
                    .flatMap(
                        keyType ->
                            topology.callInForm(() -> tryHashKey(keyType, encodedKey)).stream()))
        .mapToInt(Integer::intValue)
        .filter(hash -> hash % oldShardCount == oldShard)
        .findFirst();
  }

  /** Returns the hash of the key that starts a table's {@code row}, which {@code version} wrote. */
  OptionalInt findRowHash(int version, Bytes row) {
    Layout layout = versions.getCurrent().layout();
    return versions
        .streamVersions()
        .flatMap(this::streamKeyType)
        .flatMap(
            keyType ->
                UserCode.tryCall(
                    () ->
                        shardSelector.computeHash(
                            keyType,
                            layout.callInForm(
                                version, () -> keyType.codec().decode(new Decoder(row)))))
                    .stream())
        .mapToInt(Integer::intValue)
        .findFirst();
  }

  /**
   * A stored key lacks the order of its sets and maps, which its text form may show. Only a key
   * that decodes to another old shard reveals that, so a single shard cannot.
   */
  void checkSplitOfSingleShard() throws IOException {
    KeyType<Object> keyType = findKeyType();
    if (keyType != null
        && !isLossAllowed
        && keyType.codec().getSchema().streamParts().anyMatch(ChainKeys::isUnordered)) {
      throw new IOException(
          ("the keys of the stages %s have a set or a map, and would lose their state if their text"
               + " form shows its order; restore without --shards, or with --allow-loss if it does"
               + " not")
              .formatted(listKeyedStages()));
    }
  }

  void countLostEntry() {
    lostEntryCount++;
  }

  void countAlteredEntry() {
    alteredEntryCount++;
  }

  /** Throws if an entry has no known shard, unless the operator has accepted that. */
  void checkLoss() throws IOException {
    checkAlteredEntries();
    if (lostEntryCount == 0) {
      return;
    }
    String loss =
        "%d state entries of the stages %s, whose keys no version can decode to their text form"
            .formatted(lostEntryCount, listKeyedStages());
    if (!isLossAllowed) {
      throw new IOException(
          "another shard count would lose "
              + loss
              + "; restore without --shards, or drop them with --allow-loss");
    }
    LOG.warn("Dropping {}", loss);
  }

  private void checkAlteredEntries() throws IOException {
    if (alteredEntryCount == 0) {
      return;
    }
    String loss =
        ("another shard count may lose %d state entries of the stages %s, since the JSON of an"
                + " earlier release may have altered a field in the text form of their keys, as by"
                + " omitting an empty string")
            .formatted(alteredEntryCount, listKeyedStages());
    if (!isLossAllowed) {
      throw new IOException(
          loss + "; restore without --shards, or with --allow-loss, which keeps unaltered keys");
    }
    LOG.warn("Continuing although {}", loss);
  }

  private static boolean isUnordered(Schema schema) {
    return schema instanceof Schema.MapOf
        || (schema instanceof Schema.ObjectOf object && object.containerName().endsWith("Set"));
  }

  /** Includes the stages that a deploy has removed. */
  private List<String> listKeyedStages() {
    return versions.getCurrent().layout().stages().stream()
        .filter(stage -> stage.chain() == chainIndex && stage.key() != null)
        .filter(stage -> !stage.kind().isTopic())
        .map(Layout.StageDescriptor::name)
        .toList();
  }

  private Optional<Integer> tryHashKey(KeyType<Object> keyType, Bytes encodedKey) {
    var decoder = new Decoder(encodedKey);
    return UserCode.tryCall(
            () -> shardSelector.computeHash(keyType, keyType.codec().decode(decoder)))
        .filter(_ -> decoder.getRemaining() == 0);
  }

  private Stream<KeyType<Object>> streamKeyType(Topology topology) {
    return topology.graph().getChains().stream()
        .filter(chain -> chain.index() == chainIndex)
        .flatMap(chain -> Stream.ofNullable(chain.findKeyType()));
  }
}
