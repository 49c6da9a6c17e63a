package dev.ebb.state.standby;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;

/** What the entries of a chunk are. A chunk is this ordinal, then {@link EntryColumns}. */
public enum ChunkKind {
  /** Changes of a delta that continues in a later chunk. */
  CHANGES,
  /** The last changes of a delta. */
  CUT,
  /** The last changes of a delta, at whose cut a checkpoint was captured. */
  CHECKPOINT_CUT,
  /** Entries that the chunks so far imply, and that are worth caching. */
  HOT_ENTRIES;

  private static final ChunkKind[] KINDS = values();

  public static ChunkKind readKind(Bytes chunk) {
    int ordinal = new Decoder(chunk).readByte();
    if (ordinal < 0 || ordinal >= KINDS.length) {
      throw new DecodingException("a state chunk has the unknown kind " + ordinal);
    }
    return KINDS[ordinal];
  }

  public static Bytes decodeEntries(Bytes chunk) {
    return EntryColumns.unpackEntries(
        new Bytes(chunk.array(), chunk.offset() + 1, chunk.length() - 1));
  }

  /** Returns a chunk of this kind, in which the order of {@code entries} is lost. */
  @SuppressWarnings("EnumOrdinal")
  public Bytes encodeChunk(Encoder entries) {
    var chunk = new Encoder(entries.getSize() + entries.getSize() / 64 + 16);
    chunk.writeByte(ordinal());
    EntryColumns.packEntries(entries.asBytes(), chunk);
    return chunk.asBytes();
  }

  public boolean isCut() {
    return this == CUT || this == CHECKPOINT_CUT;
  }
}
