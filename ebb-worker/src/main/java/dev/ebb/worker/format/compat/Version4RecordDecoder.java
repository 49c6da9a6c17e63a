package dev.ebb.worker.format.compat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.LogRecord;
import java.util.List;

/** Reads a log part of release 0.1.0, which is one record. */
public final class Version4RecordDecoder {
  private static final Codec<StoredRecord> CODEC =
      new RevisionCodec<>(StoredRecord.class, Revision.V1);

  private record StoredRecord(List<Block> blocks, List<StoredChecksums> checksums) {}

  private record StoredChecksums(long blockNumber, int version, int[] values) {
    LogRecord.Checksums toChecksums() {
      return new LogRecord.Checksums(
          blockNumber, version, values, List.of(), Revision.V1, /* effects= */ null, List.of());
    }
  }

  private Version4RecordDecoder() {}

  public static LogRecord decodeRecord(Decoder decoder) {
    StoredRecord stored = CODEC.decode(decoder);
    return new LogRecord(
        stored.blocks, stored.checksums.stream().map(StoredChecksums::toChecksums).toList());
  }
}
