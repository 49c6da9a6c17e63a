package dev.ebb.runtime.output;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.handoff.HandoffBuffer;
import dev.ebb.runtime.keyed.TaskState;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the bytes that leave a chain in one block, since the task holds those on the heap. Further
 * records wait in the store, in their order, and leave with later blocks that have no inputs.
 */
public final class OutputQueue implements ChainOutput {
  static final String TABLE_PREFIX = "output-queue/";

  private static final int CHUNK_BYTES = 256 << 10;
  private static final int RECORD_OVERHEAD_BYTES = 16;

  private record Bounds(long firstChunk, long endChunk) {
    boolean isEmpty() {
      return firstChunk == endChunk;
    }
  }

  /** Consecutive records that {@code version} of the pipeline has encoded. */
  private record Chunk(int version, Bytes records) {}

  private sealed interface Queued {}

  private record QueuedHandoff(int targetChain, int targetShard, Bytes record) implements Queued {}

  private record QueuedMessage(String topic, long timestampMs, Bytes message) implements Queued {}

  private static final Bounds EMPTY = new Bounds(0, 0);
  private static final Codec<Bounds> BOUNDS_CODEC = Codecs.ofRecord(Bounds.class);
  private static final Codec<Chunk> CHUNK_CODEC = Codecs.ofRecord(Chunk.class);
  private static final Codec<Queued> QUEUED_CODEC = Codecs.ofSealed(Queued.class);

  private final TaskState state;
  private final String tableName;
  private final ChainOutput output;
  private final int version;
  private final List<Chunk> fullChunks = new ArrayList<>();
  private Encoder openChunk = new Encoder();
  private Bounds bounds = EMPTY;
  private boolean isBounded;
  private boolean isQueueing;
  private boolean mustRelease;
  private int maxBlockBytes;
  private long blockBytes;
  private int blockVersion;

  /** Creates the queue of a chain that runs {@code version} of the pipeline. */
  OutputQueue(TaskState state, String name, ChainOutput output, int version) {
    this.state = state;
    this.output = output;
    this.version = version;
    tableName = TABLE_PREFIX + name;
    blockVersion = version;
  }

  /** Reads what an earlier executor has left. Call it before any record is appended. */
  public void loadBounds() {
    if (state.getTableNames().contains(tableName)) {
      bounds = selectBounds().getOrDefault(BOUNDS_CODEC, EMPTY);
    }
    isQueueing = !bounds.isEmpty();
  }

  /** Starts a block, all of whose records leave at once unless {@code isBlockBounded}. */
  public void beginBlock(boolean isBlockBounded) {
    isBounded = isBlockBounded;
    isQueueing = !bounds.isEmpty();
    mustRelease = false;
    blockBytes = 0;
    blockVersion = version;
  }

  /** Call it before each block's first record. */
  public void setMaxBlockBytes(int maxBytes) {
    maxBlockBytes = maxBytes;
  }

  long getBlockBytes() {
    return blockBytes;
  }

  int getMaxBlockBytes() {
    return maxBlockBytes;
  }

  /** Lets the current block start with {@link #releaseRecords}. */
  public void requestRelease() {
    mustRelease = true;
  }

  boolean isEmpty() {
    return bounds.isEmpty();
  }

  /** Returns the version of the pipeline that has encoded the records of the current block. */
  int getBlockVersion() {
    return blockVersion;
  }

  @Override
  public void appendHandoff(int targetChain, int targetShard, Encoder record) {
    appendHandoff(targetChain, targetShard, record, record.getSize());
  }

  @Override
  public void appendHandoffs(HandoffBuffer handoffs) {
    long newBytes =
        blockBytes
            + (long) RECORD_OVERHEAD_BYTES * handoffs.getRecordCount()
            + handoffs.getSizeBytes();
    if (isQueueing || (isBounded && newBytes > maxBlockBytes)) {
      var record = new Encoder();
      for (int index = 0; index < handoffs.getRecordCount(); index++) {
        appendHandoff(
            handoffs.getTargetChain(index),
            handoffs.getTargetShard(index),
            handoffs.encodeHandoff(index, record),
            handoffs.getLength(index));
      }
    } else {
      blockBytes = newBytes;
      output.appendHandoffs(handoffs);
    }
  }

  @Override
  public void appendMessage(String topic, long timestampMs, Encoder message) {
    if (tryCountRecord(message.getSize())) {
      output.appendMessage(topic, timestampMs, message);
    } else {
      enqueueRecord(new QueuedMessage(topic, timestampMs, message.asBytes()));
    }
  }

  /** Passes on the oldest records, if requested. It can be repeated after a read has missed. */
  public void releaseRecords() {
    if (!mustRelease) {
      return;
    }
    preloadChunks();
    while (!bounds.isEmpty() && blockBytes < maxBlockBytes) {
      Chunk chunk = selectChunk(bounds.firstChunk).getExisting(CHUNK_CODEC);
      if (blockBytes > 0 && chunk.version != blockVersion) {
        break; // All slices of a block have one version.
      }
      state.remove();
      commitBounds(new Bounds(bounds.firstChunk + 1, bounds.endChunk));
      blockVersion = chunk.version;
      blockBytes += chunk.records.length();
      releaseChunk(chunk);
    }
    isQueueing = !bounds.isEmpty() || blockVersion != version;
    mustRelease = false;
  }

  /** Moves the full chunks from the heap to the store. Call it between transactions. */
  void storeFullChunks() {
    if (fullChunks.isEmpty()) {
      return;
    }
    long endChunk = bounds.endChunk;
    for (Chunk chunk : fullChunks) {
      selectChunk(endChunk++).put(CHUNK_CODEC, chunk);
    }
    fullChunks.clear();
    commitBounds(new Bounds(bounds.firstChunk, endChunk));
  }

  /** Like {@link #storeFullChunks}, for all records. Call it at the end of each block. */
  public void storeAllChunks() {
    if (openChunk.getSize() > 0) {
      closeChunk();
    }
    storeFullChunks();
  }

  /** A row counts with its own {@code sizeBytes}, however its batch was divided. */
  private void appendHandoff(int targetChain, int targetShard, Encoder record, int sizeBytes) {
    if (tryCountRecord(sizeBytes)) {
      output.appendHandoff(targetChain, targetShard, record);
    } else {
      enqueueRecord(new QueuedHandoff(targetChain, targetShard, record.asBytes()));
    }
  }

  private boolean tryCountRecord(int sizeBytes) {
    isQueueing |= isBounded && blockBytes >= maxBlockBytes;
    if (!isQueueing) {
      blockBytes += RECORD_OVERHEAD_BYTES + sizeBytes;
    }
    return !isQueueing;
  }

  private void enqueueRecord(Queued record) {
    QUEUED_CODEC.encode(record, openChunk);
    if (openChunk.getSize() >= CHUNK_BYTES) {
      closeChunk();
    }
  }

  private void closeChunk() {
    fullChunks.add(new Chunk(version, openChunk.asBytes()));
    openChunk = new Encoder();
  }

  private void releaseChunk(Chunk chunk) {
    var encoder = new Encoder();
    for (var decoder = new Decoder(chunk.records); decoder.getRemaining() > 0; ) {
      switch (QUEUED_CODEC.decode(decoder)) {
        case QueuedHandoff(int targetChain, int targetShard, Bytes record) ->
            output.appendHandoff(targetChain, targetShard, replaceContent(encoder, record));
        case QueuedMessage(String topic, long timestampMs, Bytes message) ->
            output.appendMessage(topic, timestampMs, replaceContent(encoder, message));
      }
    }
  }

  /** Overlaps the remote reads of a task that has moved. */
  private void preloadChunks() {
    long endChunk =
        Math.min(bounds.endChunk, bounds.firstChunk + Math.ceilDiv(maxBlockBytes, CHUNK_BYTES));
    for (long index = bounds.firstChunk; index < endChunk; index++) {
      selectChunk(index).preload();
    }
  }

  /** An empty queue has no entry, so a change of the shard count has none to move. */
  private void commitBounds(Bounds newBounds) {
    if (newBounds.isEmpty()) {
      bounds = EMPTY;
      selectBounds().remove();
    } else {
      bounds = newBounds;
      selectBounds().put(BOUNDS_CODEC, newBounds);
    }
    state.getStore().commit();
  }

  private TaskState selectBounds() {
    state.beginKey(state.openTable(tableName));
    return state;
  }

  private TaskState selectChunk(long index) {
    state.beginKey(state.openTable(tableName)).writeVarLong(index);
    return state;
  }

  private static Encoder replaceContent(Encoder encoder, Bytes content) {
    encoder.clear();
    encoder.writeRaw(content.array(), content.offset(), content.length());
    return encoder;
  }
}
