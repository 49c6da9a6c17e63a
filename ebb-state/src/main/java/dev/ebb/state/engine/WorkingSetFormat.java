package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.KeyHash;
import java.util.List;

/**
 * The stored form of a {@link WorkingSet}. A <i>part</i> is an immutable sequence of entries. Each
 * checkpoint has a <i>directory</i> with the signatures of the entries that are current in it.
 */
final class WorkingSetFormat {
  /** A part, and the signatures of its current entries, as 64-bit numbers. */
  record PartListing(ObjectRange range, int entryCount, Bytes signatures) {}

  private static final int VERSION = 2;

  private static final Codec<List<PartListing>> LISTINGS =
      Codecs.ofList(Codecs.ofRecord(PartListing.class));
  static final ObjectFormat<Bytes> PART =
      new ObjectFormat<>("a working set's part", VERSION, _ -> Codecs.BYTES);
  static final ObjectFormat<List<PartListing>> DIRECTORY =
      new ObjectFormat<>("a working set's directory", VERSION, _ -> LISTINGS);

  private WorkingSetFormat() {}

  /** Returns a hash of the key and the value of {@code entry}. */
  static long computeSignature(EntryCursor entry) {
    return KeyHash.compute(
        entry.getArray(),
        entry.getValueOffset(),
        entry.getValueLength(),
        KeyHash.compute(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength(), ~VERSION));
  }
}
