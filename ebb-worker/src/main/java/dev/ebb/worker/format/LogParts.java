package dev.ebb.worker.format;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.log.LogPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Packs the {@link LogRecord}s of one commit into the parts of a log entry. Small records share a
 * part, since they compress badly alone. One part for all would make each task's recovery read the
 * worker's whole log.
 *
 * <p>A part is the format version, and then each record after its task's tag and its length.
 */
public final class LogParts {
  /** A larger part compresses no better. */
  private static final int FULL_PART_BYTES = 32 << 10;

  /** Such a record gets its own part, which spares the recoveries of the other tasks its bytes. */
  private static final int LARGE_RECORD_BYTES = 8 << 10;

  /** A larger buffer is released after the commit. Usual records have tens of kilobytes. */
  private static final int MAX_RETAINED_BYTES = 256 << 10;

  private static final VersionedCodec<LogRecord> FORMAT =
      new VersionedCodec<>("a log part", 7, LogParts::createCodec, Map.of());

  private final UnaryOperator<Bytes> compressor;
  private final List<LogPart> parts = new ArrayList<>();
  private Encoder openPart = new Encoder();
  private Encoder separatePart = new Encoder();
  private Encoder scratch = new Encoder();
  private long openTag;
  private int version = FORMAT.getWrittenVersion();
  private long sizeBytes;

  /** {@code compressor} is one of {@link Compression}. */
  public LogParts(UnaryOperator<Bytes> compressor) {
    this.compressor = compressor;
  }

  /** Returns the tag by which a reader finds the parts with the task's records. */
  public static long getTag(TaskId task) {
    return ((long) task.shard() << Integer.SIZE) | task.chain();
  }

  /** Returns the records of {@code task} in the parts with {@code payloads}. */
  public static List<LogRecord> decodeRecords(TaskId task, List<Bytes> payloads) {
    var records = new ArrayList<LogRecord>();
    for (Bytes payload : payloads) {
      var decoder = new Decoder(Compression.decompress(payload));
      decodePart(decoder, decoder.readByte(), getTag(task), records);
    }
    return records;
  }

  public void addRecord(TaskId task, LogRecord record) {
    int writtenVersion = FORMAT.getWrittenVersion();
    if (writtenVersion != version) {
      finishPart();
      version = writtenVersion;
    }
    long tag = getTag(task);
    Bytes encoded = encodeRecord(record);
    sizeBytes += encoded.length();
    if (encoded.length() >= LARGE_RECORD_BYTES) {
      addSeparatePart(tag, encoded);
      return;
    }
    if (openPart.getSize() == 0) {
      openPart.writeByte(version);
      openTag = tag;
    } else {
      openTag = LogPart.mergeTags(openTag, tag);
    }
    openPart.writeVarLong(tag);
    openPart.writeBytes(encoded);
    if (openPart.getSize() >= FULL_PART_BYTES) {
      finishPart();
    }
  }

  /** Returns the size of the records that were added since {@link #takeParts}, uncompressed. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the parts with the records that were added since the last call. */
  public List<LogPart> takeParts() {
    finishPart();
    List<LogPart> taken = List.copyOf(parts);
    parts.clear();
    sizeBytes = 0;
    openPart = replaceIfLarge(openPart);
    separatePart = replaceIfLarge(separatePart);
    scratch = replaceIfLarge(scratch);
    return taken;
  }

  private static Encoder replaceIfLarge(Encoder buffer) {
    return buffer.getArray().length > MAX_RETAINED_BYTES ? new Encoder() : buffer;
  }

  private Bytes encodeRecord(LogRecord record) {
    scratch.clear();
    FORMAT.getCodec(version).encode(record, scratch);
    return scratch.asBytes();
  }

  private void addSeparatePart(long tag, Bytes record) {
    separatePart.clear();
    separatePart.writeByte(version);
    separatePart.writeVarLong(tag);
    separatePart.writeBytes(record);
    parts.add(new LogPart(tag, compressor.apply(separatePart.asBytes())));
  }

  private void finishPart() {
    if (openPart.getSize() > 0) {
      parts.add(new LogPart(openTag, compressor.apply(openPart.asBytes())));
      openPart.clear();
    }
  }

  private static Codec<LogRecord> createCodec(Revision revision) {
    return new RevisionCodec<>(
        LogRecord.class,
        revision,
        Map.of(
            Block.class,
            new BlockCodec(revision),
            BlockChangelog.class,
            BlockChangelog.createCodec(revision)));
  }

  private static void decodePart(Decoder part, int version, long tag, List<LogRecord> records) {
    while (part.getRemaining() > 0) {
      long recordTag = part.readVarLong();
      Bytes encoded = part.readBytes();
      if (recordTag == tag) {
        // The blocks are views of their array, which must not be that of other tasks' records too.
        Bytes own =
            encoded.length() < LARGE_RECORD_BYTES ? Bytes.wrap(encoded.toByteArray()) : encoded;
        records.add(FORMAT.decodeContent(version, new Decoder(own)));
      }
    }
  }
}
