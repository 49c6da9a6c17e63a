package dev.ebb.runtime.operator;

import dev.ebb.api.KeyType;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.runtime.call.Call;
import dev.ebb.runtime.call.CallSite;
import dev.ebb.runtime.graph.Edge;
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
  private final HandoffSender sender;
  private final boolean needsEmitCheck;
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
    sender = new HandoffSender(chain, edge, checksum);
    needsEmitCheck = EmitCheck.isRequired(chain.topology.graph(), edge);
    shardCount = chain.topology.getShardCount(chain.topology.graph().getChainIndex(edge.target()));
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
    return sender.getCodec();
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
  public Stage getTargetStage() {
    return edge.target();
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
    sender.beginBlock();
  }

  void route(RecordBatch batch, boolean isLastReader) {
    if (localTarget != null && keySelector == null) {
      localTarget.addInputs(batch, edge, isLastReader);
      return;
    }
    chain.guard.enterSite(this);
    currentBatch = batch;
    sender.beginBatch();
    if (keyLoop == null
        || sender.carriesOrigins()
        || legacyKeyCheck != null
        || chain.keyObserver != null
        || chain.guard.hasSkips()) {
      for (int index = 0; index < batch.size(); index++) {
        currentIndex = index;
        tryRouteRecord(batch, index, KeyLoop.NO_SHARD);
      }
    } else {
      routeBySelector(batch, keyLoop, isLastReader);
    }
    sender.finishBatch();
    currentBatch = null;
    firstCallNumber += batch.size();
  }

  /** Has the result of {@link #tryRouteRecord} for each record, and leaves it any that fails. */
  private void routeBySelector(RecordBatch batch, KeyLoop loop, boolean isLastReader) {
    Operator target = localTarget;
    Object[] keys = new Object[target == null ? 0 : batch.size()];
    int[] shards = new int[batch.size()];
    loop.selectShards(batch, shardCount, keys, shards);
    int ownShard = chain.task.shard();
    if (target != null && isLastReader && hasOnly(shards, ownShard)) {
      batch.numberKeys(chain.getKeys().addAll(keys));
      target.addInputs(batch, edge, /* isLastReader= */ true);
      return;
    }
    for (int index = 0; index < shards.length; index++) {
      currentIndex = index;
      int shard = shards[index];
      if (target != null && shard == ownShard) {
        target
            .getInputs()
            .add(
                batch.getRecord(index),
                chain.getKeys().add(keys[index]),
                batch.getPosition(index),
                edge);
      } else if (shard == KeyLoop.NO_SHARD
          || !sender.tryBufferHandoff(batch.getRecord(index), shard)) {
        sender.flushBuffer();
        tryRouteRecord(batch, index, shard);
      }
    }
  }

  private static boolean hasOnly(int[] shards, int shard) {
    int differences = 0;
    for (int each : shards) {
      differences |= each ^ shard;
    }
    return differences == 0;
  }

  /** {@code targetShard} is another task's that the {@link KeyLoop} has selected, if any. */
  private void tryRouteRecord(RecordBatch batch, int index, int targetShard) {
    Object record = batch.getRecord(index);
    try {
      chain.checkCall(this);
      if (targetShard == KeyLoop.NO_SHARD) {
        routeRecord(
            record, batch.getKeyIndex(index), batch.getPosition(index), batch.findOrigin(index));
      } else {
        sender.sendHandoff(null, record, null, targetShard, targetShard + 1);
      }
    } catch (Exception | AssertionError e) {
      Object inheritedKey = keySelector == null ? chain.findKey(batch.getKeyIndex(index)) : null;
      chain.deadLetters.addRecord(edge, inheritedKey, record, e, checksum);
    } catch (StackOverflowError e) {
      chain.handleOverflow(this, e, () -> tryRouteRecord(batch, index, KeyLoop.NO_SHARD));
    }
  }

  /** Routes one record within the caller's call, which must handle any failure. */
  void routeRecord(Object record, int keyIndex, long position, @Nullable RecordOrigin origin) {
    if (keyType == null) {
      routeUnkeyedRecord(record, origin);
      return;
    }
    Object key = keySelector == null ? chain.findKey(keyIndex) : keySelector.apply(record);
    Objects.requireNonNull(key, "the key is null");
    chain.reportKey(edge, key);
    if (chain.stopsAtKeys) {
      return;
    }
    if (legacyKeyCheck != null) {
      legacyKeyCheck.accept(record, key);
    }
    int shard = chain.shardSelector.selectShard(keyType, key, shardCount);
    if (localTarget != null && shard == chain.task.shard()) {
      localTarget.getInputs().add(record, chain.getKeys().add(key), position, edge, origin);
    } else {
      sender.sendHandoff(keySelector == null ? key : null, record, origin, shard, shard + 1);
    }
  }

  private void routeUnkeyedRecord(Object record, @Nullable RecordOrigin origin) {
    if (edge.isBroadcast()) {
      sender.sendHandoff(null, record, null, 0, shardCount);
    } else {
      int shard = chain.task.shard() % shardCount;
      sender.sendHandoff(null, record, origin, shard, shard + 1);
    }
  }
}
