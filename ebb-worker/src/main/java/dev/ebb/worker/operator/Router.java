package dev.ebb.worker.operator;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;
import dev.ebb.worker.deploy.Edge;
import java.util.Objects;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Carries one task's records along one edge: by a queue within the task, or else by a handoff. */
final class Router implements CallSite {
  private final ChainContext chain;
  private final Edge edge;
  private final @Nullable Operator localTarget;
  private final CRC32C checksum;
  private final @Nullable Function<Object, Object> keySelector;
  private final @Nullable KeyType<Object> keyType;
  private final Codec<Object> codec;
  private final int header;
  private final int targetChain;
  private final int shardCount;
  private final @Nullable LegacyTimeCheck legacyTimes;
  private @Nullable RecordBatch currentBatch;
  private int currentIndex;
  private long firstCallNumber;

  /** {@code localTarget} is the edge's target in this task, or null if it is in another chain. */
  Router(ChainContext chain, Edge edge, @Nullable Operator localTarget, CRC32C checksum) {
    this.chain = chain;
    this.edge = edge;
    this.localTarget = localTarget;
    this.checksum = checksum;
    keySelector = edge.input().keySelector();
    keyType = edge.getKeyType();
    codec = edge.input().codec();
    header = HandoffHeader.ofRecord(chain.topology.getLinkIndex(edge));
    targetChain = chain.topology.graph().getChainIndex(edge.target());
    shardCount = chain.topology.getShardCount(targetChain);
    legacyTimes = LegacyTimeCheck.createIfNeeded(chain, edge);
  }

  Edge getEdge() {
    return edge;
  }

  Codec<Object> getCodec() {
    return codec;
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
    for (int index = 0; index < batch.size(); index++) {
      currentIndex = index;
      tryRouteRecord(batch.getRecord(index), batch.getKeyIndex(index), batch.getPosition(index));
      if (edge.isBroadcast()) {
        chain.output.storeFullChunks();
      }
    }
    currentBatch = null;
    firstCallNumber += batch.size();
  }

  private void tryRouteRecord(Object record, int keyIndex, long position) {
    try {
      chain.checkCall(this);
      routeRecord(record, keyIndex, position);
    } catch (Exception | AssertionError e) {
      chain.deadLetters.addRecord(
          edge, keySelector == null ? chain.findKey(keyIndex) : null, record, e, checksum);
    } catch (StackOverflowError e) {
      chain.handleOverflow(this, e, () -> tryRouteRecord(record, keyIndex, position));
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
    chain.reportKey(edge, key);
    if (legacyTimes != null) {
      legacyTimes.checkKey(record, key, shardCount);
    }
    int shard = chain.shardSelector.selectShard(keyType, key, shardCount);
    if (localTarget != null && shard == chain.task.shard()) {
      localTarget.getInputs().add(record, chain.getKeys().add(key), position, edge);
    } else {
      Encoder handoff = beginHandoff();
      if (keySelector == null) {
        keyType.codec().encode(key, handoff);
      }
      sendHandoff(handoff, record, shard);
    }
  }

  private void routeUnkeyedRecord(Object record) {
    if (!edge.isBroadcast()) {
      sendHandoff(beginHandoff(), record, chain.task.shard() % shardCount);
      return;
    }
    codec.encode(record, beginHandoff());
    for (int shard = 0; shard < shardCount; shard++) {
      chain.sendHandoff(targetChain, shard, checksum);
    }
  }

  private Encoder beginHandoff() {
    Encoder handoff = chain.beginRecord();
    handoff.writeVarLong(header);
    return handoff;
  }

  private void sendHandoff(Encoder handoff, Object record, int shard) {
    codec.encode(record, handoff);
    chain.sendHandoff(targetChain, shard, checksum);
  }
}
