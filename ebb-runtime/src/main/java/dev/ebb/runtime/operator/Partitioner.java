package dev.ebb.runtime.operator;

import dev.ebb.api.KeyType;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.CellCodec;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Lazy;
import dev.ebb.api.codec.SelfDescribingCodec;
import dev.ebb.api.codec.SinkEncoding;
import dev.ebb.api.codec.UnorderedContainer;
import dev.ebb.runtime.eventtime.SendTime;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.keyed.KeyCodecs;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Carries one task's records along one edge: by a queue within the task, or else by a handoff. */
final class Partitioner implements CallSite {
  private static final int MAX_BUFFERED_BYTES = 32 << 10;

  /** A larger record keeps its usual encoding, which the limit on a record's size refers to. */
  private static final int MAX_CELL_BYTES = 1 << 20;

  /** Sharing it among a thread's tasks keeps it in the CPU's cache. */
  private static final ThreadLocal<HandoffBuffer> BUFFERS =
      ThreadLocal.withInitial(HandoffBuffer::new);

  private final ChainContext chain;
  private final Edge edge;
  private final @Nullable Operator localTarget;
  private final CRC32C checksum;
  private final @Nullable Function<Object, Object> keySelector;
  private final @Nullable KeyType<Object> keyType;
  private final Codec<Object> codec;
  private final boolean mayUseFormat;
  private final boolean needsEmitCheck;
  private final boolean carriesOrigins;
  private final boolean maySendRows;
  private final Lazy<CellCodec> cellCodec;
  private final int linkIndex;
  private final int targetChain;
  private final int shardCount;
  private final @Nullable BiConsumer<Object, Object> legacyKeyCheck;
  private final @Nullable KeyLoop keyLoop;
  private @Nullable RecordBatch currentBatch;
  private int currentIndex;
  private long firstCallNumber;
  private boolean carriesSendTimes;

  /** Whether the checksum has the header that the rows of {@link #currentBatch} share. */
  private boolean isRowHeaderChecked;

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
    carriesOrigins = chain.originPaths.carriesOrigins(edge);
    maySendRows =
        !mayUseFormat
            && !carriesOrigins
            && !edge.isBroadcast()
            && (keyType == null || keySelector != null);
    cellCodec = new Lazy<>(() -> CellCodec.of(codec));
    linkIndex = chain.topology.getLinkIndex(edge);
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
    carriesSendTimes = chain.sendTimes.isCarriedBy(edge);
  }

  void route(RecordBatch batch, boolean isLastReader) {
    if (localTarget != null && keySelector == null) {
      localTarget.addInputs(batch, edge, isLastReader);
      return;
    }
    chain.guard.enterSite(this);
    currentBatch = batch;
    if (keyLoop == null
        || carriesOrigins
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
    currentBatch = null;
    isRowHeaderChecked = false;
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
    HandoffBuffer handoffs = openBuffer();
    Codec<Object> rows = sendsRows() ? cellCodec.get().rows() : null;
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
          || mayUseFormat
          || !tryBufferHandoff(batch.getRecord(index), shard, rows, handoffs)) {
        sendHandoffs(handoffs);
        tryRouteRecord(batch, index, shard);
        handoffs = openBuffer();
      } else if (handoffs.getSizeBytes() > MAX_BUFFERED_BYTES) {
        sendHandoffs(handoffs);
        handoffs = openBuffer();
      }
    }
    sendHandoffs(handoffs);
  }

  private static boolean hasOnly(int[] shards, int shard) {
    int differences = 0;
    for (int each : shards) {
      differences |= each ^ shard;
    }
    return differences == 0;
  }

  /** A record's form must depend on the edge and the record alone, since the checksum covers it. */
  private boolean sendsRows() {
    return maySendRows && cellCodec.get().hasTypedColumns();
  }

  private HandoffBuffer openBuffer() {
    HandoffBuffer handoffs = BUFFERS.get();
    handoffs.clear();
    handoffs.beginGroup(
        targetChain,
        sendsRows() ? new HandoffForm(linkIndex, findSendTime(), cellCodec.get().layout()) : null);
    return handoffs;
  }

  /** Returns false if the codec fails, or the record is too large. */
  private boolean tryBufferHandoff(
      Object record, int shard, @Nullable Codec<Object> rows, HandoffBuffer handoffs) {
    try {
      if (rows != null) {
        return tryBufferRow(record, shard, rows, handoffs);
      }
      Encoder encoder = handoffs.beginRecord();
      encodeHandoff(null, record, encoder);
      if (encoder.getSize() > ChainContext.MAX_RECORD_BYTES) {
        return false;
      }
    } catch (Exception | AssertionError | StackOverflowError _) {
      return false;
    }
    handoffs.finishRecord(shard);
    return true;
  }

  /** Returns false for a record that is left to its usual encoding, which reports any failure. */
  private static boolean tryBufferRow(
      Object record, int shard, Codec<Object> rows, HandoffBuffer handoffs) {
    Encoder encoder = handoffs.beginRecord();
    try {
      rows.encode(record, encoder);
    } catch (Exception | AssertionError _) {
      return false;
    }
    if (encoder.getSize() - handoffs.getSizeBytes() > MAX_CELL_BYTES) {
      return false;
    }
    handoffs.finishRecord(shard);
    return true;
  }

  private boolean trySendRow(Object record, int shard) {
    HandoffBuffer handoffs = openBuffer();
    boolean isBuffered = tryBufferRow(record, shard, cellCodec.get().rows(), handoffs);
    sendHandoffs(handoffs);
    return isBuffered;
  }

  private void sendHandoffs(HandoffBuffer handoffs) {
    if (handoffs.getRecordCount() > 0) {
      HandoffForm form = handoffs.findForm(0);
      if (form != null && !isRowHeaderChecked) {
        Encoder header = chain.beginRecord();
        form.encodePrefix(header);
        checksum.update(header.getArray(), 0, header.getSize());
        isRowHeaderChecked = currentBatch != null;
      }
      checksum.update(handoffs.getArray(), 0, handoffs.getSizeBytes());
      chain.output.appendHandoffs(handoffs);
    }
    handoffs.clear();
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
        sendHandoff(null, record, null, targetShard, targetShard + 1);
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
      sendHandoff(keySelector == null ? key : null, record, origin, shard, shard + 1);
    }
  }

  private void routeUnkeyedRecord(Object record, @Nullable RecordOrigin origin) {
    if (edge.isBroadcast()) {
      sendHandoff(null, record, null, 0, shardCount);
    } else {
      int shard = chain.task.shard() % shardCount;
      sendHandoff(null, record, origin, shard, shard + 1);
    }
  }

  private void sendHandoff(
      @Nullable Object sentKey,
      Object record,
      @Nullable RecordOrigin origin,
      int firstShard,
      int endShard) {
    if (sendsRows() && trySendRow(record, firstShard)) {
      return;
    }
    long hashTableCount = mayUseFormat ? UnorderedContainer.HASHED.getWriteCount() : 0;
    Encoder handoff = chain.beginRecord();
    encodeHandoff(sentKey, record, handoff);
    Encoder checkedForm =
        mayUseFormat && UnorderedContainer.HASHED.getWriteCount() != hashTableCount
            ? encodeNormalizedHandoff(sentKey, record)
            : handoff;
    if (carriesOrigins) {
      checkedForm =
          appendOrigin(handoff, origin == null ? createOrigin(checkedForm) : origin, checkedForm);
    }
    for (int shard = firstShard; shard < endShard; shard++) {
      chain.sendHandoff(targetChain, shard, checksum, checkedForm);
      if (mayUseFormat) {
        // An order may change a key's text or a record's size, and thus the slice that has it.
        checksum.update(shard);
        checksum.update(shard >>> Byte.SIZE);
        checksum.update(handoff.getSize());
      }
      // The heap could not hold a large row's copies for all shards. No call is open in a batch.
      if (edge.isBroadcast() && currentBatch != null) {
        chain.output.storeFullChunks();
      }
    }
  }

  /** A resharding can shift the numbers of a block's calls, so the record's content counts too. */
  private RecordOrigin createOrigin(Encoder content) {
    CallSite site = Objects.requireNonNull(chain.guard.getSite());
    return RecordOrigin.ofBlock(
            chain.task.chain(), chain.task.shard(), chain.blockNumber, chain.timeMs)
        .deriveChild(site.getSiteId())
        .deriveChild(site.getCallNumber())
        .deriveFromContent(content);
  }

  /** Returns {@code checkedForm} without the origin: the target logs whichever one it gets. */
  private static Encoder appendOrigin(Encoder handoff, RecordOrigin origin, Encoder checkedForm) {
    var copy = new Encoder();
    copy.writeRaw(checkedForm.getArray(), 0, checkedForm.getSize());
    origin.encode(handoff);
    return copy;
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
    int header = HandoffHeader.ofRecord(linkIndex);
    HandoffHeader.writeHeader(
        carriesOrigins ? HandoffHeader.addOrigin(header) : header, findSendTime(), handoff);
    if (sentKey != null) {
      Objects.requireNonNull(keyType).codec().encode(sentKey, handoff);
    }
    codec.encode(record, handoff);
  }

  private @Nullable SendTime findSendTime() {
    return carriesSendTimes ? chain.sendTimes.getTime() : null;
  }
}
