package dev.ebb.state.standby;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;

/** What the entries of a chunk are. A chunk is entries in a run's encoding, then this ordinal. */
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
    var decoder = new Decoder(chunk);
    decoder.readRaw(Math.max(chunk.length() - 1, 0));
    int ordinal = decoder.readByte();
    if (ordinal < 0 || ordinal >= KINDS.length) {
      throw new DecodingException("a state chunk has the unknown kind " + ordinal);
    }
    return KINDS[ordinal];
  }

  public static Bytes getEntries(Bytes chunk) {
    return new Bytes(chunk.array(), chunk.offset(), chunk.length() - 1);
  }

  /** Returns a chunk of this kind, which shares the array of {@code entries}. */
  @SuppressWarnings("EnumOrdinal")
  public Bytes finishChunk(Encoder entries) {
    entries.writeByte(ordinal());
    return entries.asBytes();
  }

  public boolean isCut() {
    return this == CUT || this == CHECKPOINT_CUT;
  }
}
