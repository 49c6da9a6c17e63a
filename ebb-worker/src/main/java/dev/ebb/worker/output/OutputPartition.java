package dev.ebb.worker.output;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.output.OutputChunk.Header;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A task's partition of an output topic. Its records are numbered chunks in the task's store, so
 * they are checkpointed, migrated and read from disk like any other state.
 */
public final class OutputPartition {
  public static final String TABLE_PREFIX = "output/";
  public static final long SEARCH_INCOMPLETE = -1;

  /** The valid offsets before a base offset, as tools subtract a record count from the end. */
  public static final long BASE_OFFSET_MARGIN = 1_000_000;

  private static final int CHUNK_BYTES = 32 << 10;
  private static final int MIN_RECORD_BYTES = 8;
  private static final long BASE_OFFSET_KEY = Long.MIN_VALUE;
  private static final int MAX_CHUNKS_PER_DELETION = 10_000;

  /**
   * A chunk expires once it was written before {@code minTimeMs} or is followed by {@code
   * maxBytes}, unless it has records from {@code unreadOffset} on.
   */
  public record RetentionLimits(long minTimeMs, long maxBytes, long unreadOffset) {}

  /** A record as {@link dev.ebb.runtime.output.ChainOutput#appendMessage} took it, and when. */
  public record StoredRecord(long blockTimeMs, Bytes content) {
    public int selectShard(int shardCount) {
      var decoder = new Decoder(content);
      decoder.readRaw(content.length() - Integer.BYTES);
      return decoder.readInt() % shardCount;
    }
  }

  private final TaskState state;
  private final String topic;
  private final int table;
  private final RecordBuffer openRecords = new RecordBuffer();
  private final TimestampIndex timestampIndex = new TimestampIndex();
  private final Set<Runnable> watchers = new LinkedHashSet<>();
  private LongArrayList openTimestampsMs = new LongArrayList();
  private @Nullable Header firstHeader;
  private long startOffset;
  private long firstChunk;
  private long writtenBytes;
  private long endOffset;
  private long chunkCount;
  private long maxTimestampMs;
  private long readableEndOffset;
  private long readableChunkCount;

  /** The number of records before the first {@link #countedSkipCount} discontinuities. */
  private long earlierRecordCount;

  private long countedSkipCount;

  /** The argument of {@link #numberFrom}, 0 without one, or null until it is read. */
  private @Nullable Long baseOffset;

  public OutputPartition(TaskState state, TaskSnapshot.OutputPosition position) {
    this.state = state;
    topic = position.topic();
    table = state.openTable(TABLE_PREFIX + topic);
    markArchival(state.getStore(), table);
    startOffset = position.startOffset();
    firstChunk = position.firstChunk();
    writtenBytes = position.writtenBytes();
    endOffset = position.endOffset();
    chunkCount = position.chunkCount();
    maxTimestampMs = position.maxTimestampMs();
    readableEndOffset = endOffset;
    readableChunkCount = chunkCount;
  }

  /** Has {@code store} keep the old records of its output partitions only in the object store. */
  public static void markArchivalTables(TaskStore store, List<String> tableNames) {
    for (int table = 0; table < tableNames.size(); table++) {
      if (tableNames.get(table).startsWith(TABLE_PREFIX)) {
        markArchival(store, table);
      }
    }
  }

  /** A larger number takes several bytes, and shares the first with other tables. */
  private static void markArchival(TaskStore store, int table) {
    if (table <= Byte.MAX_VALUE) {
      store.markArchival((byte) table);
    }
  }

  public long getStartOffset() {
    return startOffset;
  }

  public long getEndOffset() {
    return readableEndOffset;
  }

  /**
   * Returns the end offset without a gap that no record follows yet, which a reader would never
   * pass.
   *
   * @throws dev.ebb.state.StateUnavailableException if a chunk must be fetched first
   */
  public long findLastRecordEnd() {
    if (!Discontinuity.hasSkipped(readableEndOffset)) {
      return readableEndOffset;
    }
    return firstChunk == readableChunkCount
        ? startOffset
        : readHeader(readableChunkCount - 1).endOffset();
  }

  /**
   * Returns whole chunks from {@code offset} on, until they exceed {@code maxBytes} or reach a gap.
   *
   * @throws dev.ebb.state.StateUnavailableException if a chunk must be fetched first
   */
  public List<Message> read(long offset, int maxBytes) {
    var messages = new ArrayList<Message>();
    long chunk =
        offset >= readableEndOffset
            ? readableChunkCount
            : findChunk(header -> header.endOffset() > offset);
    for (long sizeBytes = 0;
        chunk < readableChunkCount && (messages.isEmpty() || sizeBytes < maxBytes);
        chunk++) {
      OutputChunk stored = readChunk(chunk);
      sizeBytes += stored.content().length();
      stored.forEachMessage(
          (message, messageOffset) -> {
            if (messageOffset == offset + messages.size()) {
              messages.add(message);
            }
          });
    }
    return messages;
  }

  /**
   * Returns the offset of the next record if {@code offset} is in the gap of a {@link
   * Discontinuity}, and otherwise {@code offset}.
   *
   * @throws dev.ebb.state.StateUnavailableException if a chunk must be fetched first
   */
  public long skipGap(long offset) {
    long chunk =
        Discontinuity.hasSkipped(readableEndOffset)
            ? findChunk(header -> header.endOffset() > offset)
            : readableChunkCount;
    if (chunk == readableChunkCount) {
      return offset;
    }
    var offsets = new LongArrayList();
    readChunk(chunk).forEachRecord((_, recordOffset) -> offsets.add(recordOffset));
    return Math.max(offset, offsets.getLong(0));
  }

  /**
   * Returns whether {@code offset} is far below that of {@link #numberFrom}. Offset 0 is the
   * beginning in every numbering.
   *
   * @throws dev.ebb.state.StateUnavailableException if the base offset must be fetched first
   */
  public boolean isForeignOffset(long offset) {
    return offset > 0 && offset < readBaseOffset() - BASE_OFFSET_MARGIN;
  }

  /**
   * Returns the argument of {@link #numberFrom}, or 0 without one.
   *
   * @throws dev.ebb.state.StateUnavailableException if it must be fetched first
   */
  public long readBaseOffset() {
    if (!Discontinuity.hasSkipped(readableEndOffset)) {
      return 0;
    }
    if (baseOffset == null) {
      baseOffset = selectChunk(BASE_OFFSET_KEY).getOrDefault(Codecs.LONG, 0L);
    }
    return baseOffset;
  }

  /**
   * Returns the offset of the first record from {@code timestampMs} on, or else the end offset.
   * After a bounded scan it returns {@link #SEARCH_INCOMPLETE}, and the next call continues.
   *
   * @throws dev.ebb.state.StateUnavailableException if a chunk must be fetched first
   */
  public long findOffset(long timestampMs) {
    int scanCost = 0;
    long chunk = findChunk(header -> header.maxTimestampMs() >= timestampMs);
    while (chunk < readableChunkCount) {
      TimestampIndex.Range range = timestampIndex.findRange(chunk);
      if (range != null && range.maxTimestampMs() < timestampMs) {
        chunk = range.endChunk();
        continue;
      }
      if (range == null && scanCost >= TimestampIndex.MAX_RANGE_COST) {
        return SEARCH_INCOMPLETE;
      }
      OutputChunk stored = readChunk(chunk);
      var offsets = new LongArrayList();
      var timestamps = new LongSummaryStatistics();
      stored.forEachMessage(
          (message, offset) -> {
            timestamps.accept(message.timestampMs());
            if (message.timestampMs() >= timestampMs) {
              offsets.add(offset);
            }
          });
      if (!offsets.isEmpty()) {
        return offsets.getLong(0);
      }
      if (range == null) {
        timestampIndex.addChunk(chunk, timestamps.getMax(), stored.content().length());
        scanCost += TimestampIndex.estimateCost(stored.content().length());
      }
      chunk++;
    }
    return readableEndOffset;
  }

  /** Returns false if {@link #deleteExpired} would delete nothing. It reads no chunk. */
  public boolean mayHaveExpiredRecords(RetentionLimits limits) {
    return firstChunk < readableChunkCount
        && (firstHeader == null || isExpired(firstHeader, limits));
  }

  /**
   * Deletes a bounded number of expired chunks, and returns whether that was all of them.
   *
   * @throws dev.ebb.state.StateUnavailableException if a chunk must be fetched first
   */
  public boolean deleteExpired(RetentionLimits limits) {
    long endChunk = Math.min(readableChunkCount, firstChunk + MAX_CHUNKS_PER_DELETION);
    // Doubling steps read few of the deleted chunks, and none far beyond them.
    for (long step = 1; firstChunk < endChunk; ) {
      long probe = Math.min(firstChunk + step, endChunk) - 1;
      Header header = probe == firstChunk && firstHeader != null ? firstHeader : readHeader(probe);
      if (isExpired(header, limits)) {
        while (firstChunk <= probe) {
          selectChunk(firstChunk++).remove();
        }
        state.getStore().commit();
        timestampIndex.removeDeleted(firstChunk);
        startOffset = header.endOffset();
        firstHeader = null;
        step *= 2;
      } else if (probe == firstChunk) {
        firstHeader = header;
        return true;
      } else {
        step = 1;
      }
    }
    return firstChunk == readableChunkCount;
  }

  /** Passes the records from {@code fromOffset} up to {@code toOffset} to {@code consumer}. */
  public void exportRecords(long fromOffset, long toOffset, Consumer<StoredRecord> consumer) {
    long offset = fromOffset;
    for (long chunk = findChunk(header -> header.endOffset() > fromOffset);
        chunk < readableChunkCount && offset < toOffset;
        chunk++) {
      OutputChunk stored = readChunk(chunk);
      Header header = stored.readHeader();
      stored.forEachRecord(
          (content, recordOffset) -> {
            if (recordOffset >= fromOffset && recordOffset < toOffset) {
              consumer.accept(new StoredRecord(header.blockTimeMs(), content));
            }
          });
      offset = header.endOffset();
    }
  }

  /** Calls {@code callback} once, when records arrive or the task closes. */
  public Cancellable watch(Runnable callback) {
    watchers.add(callback);
    return () -> watchers.remove(callback);
  }

  public void append(long timestampMs, Encoder message) {
    openRecords.append(message);
    openTimestampsMs.add(timestampMs);
    maxTimestampMs = Math.max(maxTimestampMs, timestampMs);
  }

  /**
   * Returns the number of readable records that were ever written, whatever offsets they have.
   *
   * @throws dev.ebb.state.StateUnavailableException if a count must be fetched first
   */
  public long countRecords() {
    for (; countedSkipCount < Discontinuity.countSkips(readableEndOffset); countedSkipCount++) {
      earlierRecordCount += selectRecordCount(countedSkipCount).getOrDefault(Codecs.LONG, 0L);
    }
    return earlierRecordCount + Discontinuity.countSinceSkip(readableEndOffset);
  }

  /**
   * Returns the number of readable records from {@code offset} on. It also counts a gap that is
   * smaller than the number of records that the bytes around it could hold.
   *
   * @throws dev.ebb.state.StateUnavailableException if a chunk must be fetched first
   */
  public long countRecordsFrom(long offset) {
    long firstOffset = skipGap(Math.max(offset, startOffset));
    if (!Discontinuity.hasSkipped(readableEndOffset)) {
      return Math.max(0, readableEndOffset - firstOffset);
    }
    long chunk = findChunk(header -> header.endOffset() > firstOffset);
    return chunk == readableChunkCount
        ? 0
        : readHeader(chunk).endOffset()
            - firstOffset
            + countRecordsAfter(chunk, readableChunkCount - 1);
  }

  /**
   * Reads what {@link #skipAhead} needs.
   *
   * @throws dev.ebb.state.StateUnavailableException if a count must be fetched first
   */
  public void loadRecordCounts() {
    countRecords();
    var _ = selectRecordCount(countedSkipCount - 1).get(Codecs.LONG);
  }

  /** Starts a {@link Discontinuity}. Call it right after {@link #loadRecordCounts}. */
  public void skipAhead(long nowMs) {
    long offset = Discontinuity.skipOffset(endOffset, nowMs);
    if (Discontinuity.countSkips(offset) == Discontinuity.countSkips(endOffset)) {
      skipTo(offset);
      return;
    }
    selectRecordCount(Discontinuity.countSkips(endOffset))
        .put(Codecs.LONG, Discontinuity.countSinceSkip(endOffset));
    state.getStore().commit();
    endOffset = offset;
    readableEndOffset = endOffset;
  }

  /**
   * Numbers the next record {@code offset}, and keeps the record count. Reads of the store must
   * block, unless the counts are loaded.
   */
  public void skipTo(long offset) {
    long recordCount = countRecords();
    endOffset = offset;
    readableEndOffset = offset;
    long correction = recordCount - countRecords();
    long stored = selectRecordCount(countedSkipCount - 1).getOrDefault(Codecs.LONG, 0L);
    selectRecordCount(countedSkipCount - 1).put(Codecs.LONG, stored + correction);
    state.getStore().commit();
    earlierRecordCount += correction;
  }

  /**
   * Numbers the first record of an empty partition {@code offset}, and makes lower ones foreign.
   */
  void numberFrom(long offset) {
    selectChunk(BASE_OFFSET_KEY).put(Codecs.LONG, offset);
    skipTo(offset);
  }

  /** Stores the records of the finished block, and returns the action that makes them readable. */
  public Runnable finishBlock(long blockTimeMs) {
    LongIterator timestampsMs = openTimestampsMs.iterator();
    openTimestampsMs = new LongArrayList();
    openRecords.drain(
        CHUNK_BYTES,
        (recordCount, records) -> {
          long chunkTimestampMs = Long.MIN_VALUE;
          for (int index = 0; index < recordCount; index++) {
            chunkTimestampMs = Math.max(chunkTimestampMs, timestampsMs.nextLong());
          }
          timestampIndex.addChunk(chunkCount, chunkTimestampMs, records.length());
          endOffset += recordCount;
          writtenBytes += records.length();
          var header = new Header(endOffset, maxTimestampMs, blockTimeMs, writtenBytes);
          Encoder chunk = OutputChunk.encode(header, recordCount, records);
          selectChunk(chunkCount++).putRaw(chunk.getArray(), chunk.getSize());
        });
    state.getStore().commit();
    TaskSnapshot.OutputPosition end = takeSnapshot();
    return () -> {
      readableEndOffset = end.endOffset();
      readableChunkCount = end.chunkCount();
    };
  }

  /** Removes and returns the watchers, for the caller to run outside of its own work. */
  public List<Runnable> takeWatchers() {
    List<Runnable> taken = List.copyOf(watchers);
    watchers.clear();
    return taken;
  }

  public boolean hasOpenRecords() {
    return !openRecords.isEmpty();
  }

  public TaskSnapshot.OutputPosition takeSnapshot() {
    return new TaskSnapshot.OutputPosition(
        topic, startOffset, firstChunk, endOffset, chunkCount, maxTimestampMs, writtenBytes);
  }

  private boolean isExpired(Header header, RetentionLimits limits) {
    return header.endOffset() <= limits.unreadOffset
        && (header.blockTimeMs() < limits.minTimeMs
            || writtenBytes - header.writtenBytes() >= limits.maxBytes);
  }

  /**
   * Returns the first chunk that matches. It probes backwards, as most readers are near the end.
   */
  private long findChunk(Predicate<Header> matches) {
    long low = firstChunk;
    long high = readableChunkCount;
    for (long step = 1; low < high; step = Math.min(2 * step, readableChunkCount)) {
      long probe = Math.max(high - step, (low + high) / 2);
      if (matches.test(readHeader(probe))) {
        high = probe;
      } else {
        low = probe + 1;
      }
    }
    return low;
  }

  /** Bisects a range that has more offsets than its bytes can have records. */
  private long countRecordsAfter(long chunk, long lastChunk) {
    Header start = readHeader(chunk);
    Header end = readHeader(lastChunk);
    long offsetCount = end.endOffset() - start.endOffset();
    if (offsetCount <= (end.writtenBytes() - start.writtenBytes()) / MIN_RECORD_BYTES) {
      return offsetCount;
    }
    if (lastChunk == chunk + 1) {
      return end.endOffset() - skipGap(start.endOffset());
    }
    long middle = (chunk + lastChunk) / 2;
    return countRecordsAfter(chunk, middle) + countRecordsAfter(middle, lastChunk);
  }

  private Header readHeader(long chunk) {
    byte[] header = new byte[OutputChunk.HEADER_BYTES];
    if (selectChunk(chunk).read(0, header, OutputChunk.HEADER_BYTES) < 0) {
      throw new IllegalStateException("chunk " + chunk + " of topic '" + topic + "' is absent");
    }
    return Header.decode(new Decoder(Bytes.wrap(header)));
  }

  private OutputChunk readChunk(long chunk) {
    return new OutputChunk(Bytes.wrap(Objects.requireNonNull(selectChunk(chunk).getRaw())));
  }

  /** Selects the number of records that the discontinuity {@code skipIndex} has ended. */
  private TaskState selectRecordCount(long skipIndex) {
    return selectChunk(-1 - skipIndex);
  }

  private TaskState selectChunk(long chunk) {
    state.beginKey(table).writeVarLong(chunk);
    return state;
  }
}
