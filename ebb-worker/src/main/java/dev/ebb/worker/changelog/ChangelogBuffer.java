package dev.ebb.worker.changelog;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.operator.CombineBuffer;
import dev.ebb.worker.format.BlockChangelog;
import java.util.ArrayList;
import java.util.List;

/** Gathers the effects of one block, in the form that {@link ChangelogReplayer} reads. */
final class ChangelogBuffer {
  /** A buffer that exceeds this size drops further records, and must be discarded. */
  static final int MAX_BYTES = 256 << 10;

  private final Encoder writes = new Encoder();
  private final Encoder handoffs = new Encoder();
  private final Encoder messages = new Encoder();
  private final List<BlockChangelog.CombineContent> combineBuffers = new ArrayList<>();
  private final Encoder header = new Encoder();
  private int sizeBytes;

  void addWrite(Bytes entry) {
    addRecord(entry, writes);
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
