package dev.ebb.runtime.operator;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.SelfDescribingCodec;
import dev.ebb.api.codec.SinkEncoding;
import dev.ebb.api.codec.UnorderedContainer;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.keyed.KeyCodecs;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Carries one task's records along one edge: by a queue within the task, or else by a handoff. */
final class Partitioner implements CallSite {
  private final ChainContext chain;
  private final Edge edge;
  private final @Nullable Operator localTarget;
  private final CRC32C checksum;
  private final @Nullable Function<Object, Object> keySelector;
  private final @Nullable KeyType<Object> keyType;
  private final Codec<Object> codec;
  private final boolean mayUseFormat;
  private final boolean needsEmitCheck;
  private final int header;
  private final int targetChain;
  private final int shardCount;
  private final @Nullable BiConsumer<Object, Object> legacyKeyCheck;
  private final @Nullable KeyLoop keyLoop;
  private @Nullable RecordBatch currentBatch;
  private int currentIndex;
  private long firstCallNumber;

  /** {@code localTarget} is the edge's target in this task, or null if it is in another chain. */
  Partitioner(ChainContext chain, Edge edge, @Nullable Operator localTarget, CRC32C checksum) {
    this.chain = chain;
    this.edge = edge;
    this.localTarget = localTarget;
    this.checksum = checksum;
    keySelector = edge.input().keySelector();
    keyType = edge.getKeyType();
    codec = SelfDescribingCodec.enableWithin(edge.input().codec());
    mayUseFormat =
        KeyCodecs.mayUseFormat(codec)
            || (keyType != null && keySelector == null && KeyCodecs.mayUseFormat(keyType.codec()));
    needsEmitCheck = EmitCheck.isRequired(chain.topology.graph(), edge);
    header = HandoffHeader.ofRecord(chain.topology.getLinkIndex(edge));
    targetChain = chain.topology.graph().getChainIndex(edge.target());
    shardCount = chain.topology.getShardCount(targetChain);
    legacyKeyCheck = chain.upgrade == null ? null : chain.upgrade.findKeyCheck(edge);
    keyLoop =
        keySelector == null || keyType == null
            ? null
            : KeyLoop.create(keySelector, keyType, index -> currentIndex = index);
  }

  Edge getEdge() {
    return edge;
  }

  Codec<Object> getCodec() {
    return codec;
  }

  /** See {@link EmitCheck}. */
  boolean needsEmitCheck() {
    return needsEmitCheck;
  }

  /** Returns whether the edge starts in this task's chain, and does not only end there. */
  boolean hasLocalUpstream() {
    return chain.topology.graph().getChainIndex(edge.upstream()) == chain.task.chain();
  }

  @Override
  public int getSiteId() {
    return Kind.ROUTER.getSiteId(edge.id());
  }

  @Override
  public long getCallNumber() {
    return firstCallNumber + currentIndex;
  }

  @Override
  public @Nullable Call describeCall() {
    RecordBatch batch = currentBatch;
    return batch == null
        ? null
        : Call.create(
            this,
            edge.target().name(),
            chain.formatKey(chain.findKey(batch.getKeyIndex(currentIndex))),
            batch.getRecord(currentIndex),
            batch.getPosition(currentIndex));
  }

  void beginBlock() {
    firstCallNumber = 0;
  }

  void route(RecordBatch batch, boolean isLastReader) {
    if (localTarget != null && keySelector == null) {
      localTarget.addInputs(batch, edge, isLastReader);
      return;
    }
    chain.guard.enterSite(this);
    currentBatch = batch;
    @Nullable Object[] keys = new Object[batch.size()];
    int[] hashes = new int[batch.size()];
    if (keyLoop != null && !chain.guard.hasSkips()) {
      keyLoop.selectKeys(batch, keys, hashes);
    }
    for (int index = 0; index < batch.size(); index++) {
      currentIndex = index;
      tryRouteRecord(batch, index, keys[index], hashes[index]);
      if (edge.isBroadcast()) {
        chain.output.storeFullChunks();
      }
    }
    currentBatch = null;
    firstCallNumber += batch.size();
  }

  /** {@code key} is null unless the {@link KeyLoop} has selected it. */
  private void tryRouteRecord(RecordBatch batch, int index, @Nullable Object key, int hash) {
    Object record = batch.getRecord(index);
    try {
      chain.checkCall(this);
      if (key == null) {
        routeRecord(record, batch.getKeyIndex(index), batch.getPosition(index));
      } else {
        checkKey(record, key);
        routeToShard(record, key, hash % shardCount, batch.getPosition(index));
      }
    } catch (Exception | AssertionError e) {
      Object inheritedKey = keySelector == null ? chain.findKey(batch.getKeyIndex(index)) : null;
      chain.deadLetters.addRecord(edge, inheritedKey, record, e, checksum);
    } catch (StackOverflowError e) {
      chain.handleOverflow(this, e, () -> tryRouteRecord(batch, index, null, 0));
    }
  }

  /** Routes one record within the caller's call, which must handle any failure. */
  void routeRecord(Object record, int keyIndex, long position) {
    if (keyType == null) {
      routeUnkeyedRecord(record);
      return;
    }
    Object key = keySelector == null ? chain.findKey(keyIndex) : keySelector.apply(record);
    Objects.requireNonNull(key, "the key is null");
    checkKey(record, key);
    routeToShard(record, key, chain.shardSelector.selectShard(keyType, key, shardCount), position);
  }

  private void checkKey(Object record, Object key) {
    chain.reportKey(edge, key);
    if (legacyKeyCheck != null) {
      legacyKeyCheck.accept(record, key);
    }
  }

  private void routeToShard(Object record, Object key, int shard, long position) {
    if (localTarget != null && shard == chain.task.shard()) {
      localTarget.getInputs().add(record, chain.getKeys().add(key), position, edge);
    } else {
      sendHandoff(keySelector == null ? key : null, record, shard, shard + 1);
    }
  }

  private void routeUnkeyedRecord(Object record) {
    if (edge.isBroadcast()) {
      sendHandoff(null, record, 0, shardCount);
    } else {
      int shard = chain.task.shard() % shardCount;
      sendHandoff(null, record, shard, shard + 1);
    }
  }

  private void sendHandoff(@Nullable Object sentKey, Object record, int firstShard, int endShard) {
    boolean mayNormalize = mayUseFormat && !chain.follows(ReplayRules.HASH_ORDER_CHECKSUMS);
    long hashTableCount = mayNormalize ? UnorderedContainer.HASHED.getWriteCount() : 0;
    Encoder handoff = chain.beginRecord();
    encodeHandoff(sentKey, record, handoff);
    Encoder checkedForm =
        mayNormalize && UnorderedContainer.HASHED.getWriteCount() != hashTableCount
            ? encodeNormalizedHandoff(sentKey, record)
            : handoff;
    for (int shard = firstShard; shard < endShard; shard++) {
      chain.sendHandoff(targetChain, shard, checksum, checkedForm);
      if (mayNormalize) {
        // An order may change a key's text or a record's size, and thus the slice that has it.
        checksum.update(shard);
        checksum.update(shard >>> Byte.SIZE);
        checksum.update(handoff.getSize());
      }
    }
  }

  /**
   * A replay may fill a hash table in another order. Either order serves the target, which logs the
   * one that it gets. Sending the normalized order would change the keys that show it.
   */
  private Encoder encodeNormalizedHandoff(@Nullable Object sentKey, Object record) {
    var normalized = new Encoder();
    SinkEncoding.runStep(() -> encodeHandoff(sentKey, record, normalized));
    return normalized;
  }

  private void encodeHandoff(@Nullable Object sentKey, Object record, Encoder handoff) {
    handoff.writeVarLong(header);
    if (sentKey != null) {
      Objects.requireNonNull(keyType).codec().encode(sentKey, handoff);
    }
    codec.encode(record, handoff);
  }
}
