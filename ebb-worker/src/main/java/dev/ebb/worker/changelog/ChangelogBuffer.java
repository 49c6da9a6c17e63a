package dev.ebb.worker.changelog;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.operator.CombineBuffer;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.worker.format.BlockChangelog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gathers the effects of one block, in the form that {@link ChangelogReplayer} reads. */
final class ChangelogBuffer {
  /** A buffer that exceeds this size drops further records, and must be discarded. */
  static final int MAX_BYTES = 256 << 10;

  private final Map<Bytes, Encoder> latestWritesByKey = new LinkedHashMap<>();
  private final EntryCursor cursor = new EntryCursor();
  private final Encoder handoffs = new Encoder();
  private final Encoder messages = new Encoder();
  private final List<BlockChangelog.CombineContent> combineBuffers = new ArrayList<>();
  private final Encoder header = new Encoder();
  private int sizeBytes;

  /** Keeps only the last write of each key, since an aggregation writes a few keys very often. */
  void addWrite(Bytes entry) {
    if (sizeBytes > MAX_BYTES) {
      return;
    }
    cursor.reset(entry.array(), entry.offset(), entry.length());
    cursor.advance();
    Encoder record = latestWritesByKey.get(cursor.getKey());
    if (record == null) {
      record = new Encoder(entry.length() + Long.BYTES);
      latestWritesByKey.put(Bytes.wrap(cursor.getKey().toByteArray()), record);
    }
    sizeBytes -= record.getSize();
    record.clear();
    addRecord(entry, record);
  }

  void addHandoff(int targetChain, int targetShard, Bytes record) {
    header.writeVarLong(targetChain);
    header.writeVarLong(targetShard);
    addRecord(record, handoffs);
  }

  void addMessage(String topic, long timestampMs, Bytes message) {
    Codecs.STRING.encode(topic, header);
    header.writeSignedVarLong(timestampMs);
    addRecord(message, messages);
  }

  void addCombineBuffer(CombineBuffer buffer) {
    var records = new Encoder();
    buffer.records().forEach(record -> addRecord(record, records));
    combineBuffers.add(new BlockChangelog.CombineContent(buffer.flushTimeMs(), records.asBytes()));
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  BlockChangelog toChangelog(long baseBlockNumber) {
    var writes = new Encoder();
    latestWritesByKey
        .values()
        .forEach(record -> writes.writeRaw(record.getArray(), 0, record.getSize()));
    return new BlockChangelog(
        baseBlockNumber, writes.asBytes(), handoffs.asBytes(), messages.asBytes(), combineBuffers);
  }

  /** Appends {@link #header} and {@code content} as one record. */
  private void addRecord(Bytes content, Encoder sequence) {
    if (sizeBytes <= MAX_BYTES) {
      int startSize = sequence.getSize();
      sequence.writeVarLong(header.getSize() + (long) content.length());
      sequence.writeRaw(header.getArray(), 0, header.getSize());
      sequence.writeRaw(content.array(), content.offset(), content.length());
      sizeBytes += sequence.getSize() - startSize;
    }
    header.clear();
  }
}
