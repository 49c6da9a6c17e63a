package dev.ebb.runtime.operator;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.CellCodec;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Lazy;
import dev.ebb.api.codec.SelfDescribingCodec;
import dev.ebb.api.codec.SinkEncoding;
import dev.ebb.api.codec.UnorderedContainer;
import dev.ebb.runtime.call.CallSite;
import dev.ebb.runtime.eventtime.SendTime;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.handoff.HandoffBuffer;
import dev.ebb.runtime.handoff.HandoffForm;
import dev.ebb.runtime.handoff.HandoffHeader;
import dev.ebb.runtime.keyed.KeyCodecs;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Encodes the records that one task hands off along one edge, and adds them to its checksum. */
final class HandoffSender {
  private static final int MAX_BUFFERED_BYTES = 32 << 10;

  /** A larger record keeps its usual encoding, which the limit on a record's size refers to. */
  private static final int MAX_CELL_BYTES = 1 << 20;

  /** Sharing it among a thread's tasks keeps it in the CPU's cache. */
  private static final ThreadLocal<HandoffBuffer> BUFFERS =
      ThreadLocal.withInitial(HandoffBuffer::new);

  private final ChainContext chain;
  private final Edge edge;
  private final CRC32C checksum;
  private final Codec<Object> codec;
  private final Lazy<CellCodec> cellCodec;
  private final Lazy<Boolean> isMostlyTyped;
  private final boolean mayUseFormat;
  private final boolean carriesOrigins;
  private final boolean maySendRows;
  private final int linkIndex;
  private final int targetChain;
  private boolean carriesSendTimes;
  private boolean isInBatch;

  /** Whether the checksum has the header that the rows of the current batch share. */
  private boolean isRowHeaderChecked;

  /** The thread's buffer, from this edge's first record in it until {@link #flushBuffer}. */
  private @Nullable HandoffBuffer buffer;

  /** Null if {@link #buffer} takes usual encodings. */
  private @Nullable Codec<Object> rows;

  HandoffSender(ChainContext chain, Edge edge, CRC32C checksum) {
    this.chain = chain;
    this.edge = edge;
    this.checksum = checksum;
    codec = SelfDescribingCodec.enableWithin(edge.input().codec());
    cellCodec = new Lazy<>(() -> CellCodec.of(codec));
    isMostlyTyped = new Lazy<>(() -> cellCodec.get().isMostlyTyped());
    KeyType<Object> sentKeyType = edge.input().keySelector() == null ? edge.getKeyType() : null;
    mayUseFormat =
        KeyCodecs.mayUseFormat(codec)
            || (sentKeyType != null && KeyCodecs.mayUseFormat(sentKeyType.codec()));
    carriesOrigins = chain.originPaths.carriesOrigins(edge);
    maySendRows = !mayUseFormat && !carriesOrigins && !edge.isBroadcast() && sentKeyType == null;
    linkIndex = chain.topology.getLinkIndex(edge);
    targetChain = chain.topology.graph().getChainIndex(edge.target());
  }

  Codec<Object> getCodec() {
    return codec;
  }

  boolean carriesOrigins() {
    return carriesOrigins;
  }

  void beginBlock() {
    carriesSendTimes = chain.sendTimes.isCarriedBy(edge);
  }

  void beginBatch() {
    isInBatch = true;
    buffer = null; // An error may have ended the previous batch.
  }

  void finishBatch() {
    flushBuffer();
    isInBatch = false;
    isRowHeaderChecked = false;
  }

  /**
   * Has the effect of {@link #sendHandoff} by the next {@link #flushBuffer}, for a record without a
   * sent key or an origin. Returns false if the record needs that method, as after a failure.
   */
  boolean tryBufferHandoff(Object record, int shard) {
    if (mayUseFormat) {
      return false;
    }
    HandoffBuffer handoffs = getBuffer();
    boolean isBuffered;
    try {
      isBuffered =
          rows != null
              ? tryBufferRow(record, shard, handoffs)
              : tryBufferEncoding(record, shard, handoffs);
    } catch (Exception | AssertionError | StackOverflowError _) {
      return false;
    }
    if (handoffs.getSizeBytes() > MAX_BUFFERED_BYTES) {
      flushBuffer();
    }
    return isBuffered;
  }

  /** Must precede any other output of the task. */
  void flushBuffer() {
    HandoffBuffer handoffs = buffer;
    if (handoffs == null) {
      return;
    }
    buffer = null;
    if (handoffs.getRecordCount() > 0) {
      HandoffForm form = handoffs.findForm(0);
      if (form != null && !isRowHeaderChecked) {
        Encoder header = chain.beginRecord();
        form.encodePrefix(header);
        checksum.update(header.getArray(), 0, header.getSize());
        isRowHeaderChecked = isInBatch;
      }
      checksum.update(handoffs.getArray(), 0, handoffs.getSizeBytes());
      chain.output.appendHandoffs(handoffs);
    }
    handoffs.clear();
  }

  /**
   * Sends {@code record} to the shards from {@code firstShard} until {@code endShard}, or throws.
   */
  void sendHandoff(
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
      if (edge.isBroadcast() && isInBatch) {
        chain.output.storeFullChunks();
      }
    }
  }

  /** A record's form must depend on the edge and the record alone, since the checksum covers it. */
  private boolean sendsRows() {
    return maySendRows && isMostlyTyped.get();
  }

  private HandoffBuffer getBuffer() {
    if (buffer == null) {
      buffer = BUFFERS.get();
      buffer.clear();
      rows = sendsRows() ? cellCodec.get().rows() : null;
      buffer.beginGroup(
          targetChain,
          rows == null
              ? null
              : new HandoffForm(linkIndex, findSendTime(), cellCodec.get().layout()));
    }
    return buffer;
  }

  /** Returns false for a record that is left to its usual encoding, which reports any failure. */
  private boolean tryBufferRow(Object record, int shard, HandoffBuffer handoffs) {
    Encoder encoder = handoffs.beginRecord();
    try {
      Objects.requireNonNull(rows).encode(record, encoder);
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
    try {
      return tryBufferRow(record, shard, getBuffer());
    } finally {
      flushBuffer();
    }
  }

  private boolean tryBufferEncoding(Object record, int shard, HandoffBuffer handoffs) {
    Encoder encoder = handoffs.beginRecord();
    encodeHandoff(null, record, encoder);
    if (encoder.getSize() > ChainContext.MAX_RECORD_BYTES) {
      return false;
    }
    handoffs.finishRecord(shard);
    return true;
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
      Objects.requireNonNull(edge.getKeyType()).codec().encode(sentKey, handoff);
    }
    codec.encode(record, handoff);
  }

  private @Nullable SendTime findSendTime() {
    return carriesSendTimes ? chain.sendTimes.getTime() : null;
  }
}
