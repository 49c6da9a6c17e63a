package dev.ebb.log;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.cluster.metadata.MetadataDelta;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Stores a {@link MetadataDelta} as a part of a log entry. */
public final class DeltaParts {
  /** No task has this tag. It also starts the payload, since a reader gets merged parts too. */
  public static final long TAG = Long.MAX_VALUE;

  private static final Codec<MetadataDelta> CODEC =
      new VersionedCodec<>("metadata delta", 1, MetadataDelta.class);

  private DeltaParts() {}

  public static List<LogPart> appendPart(List<LogPart> parts, MetadataDelta delta) {
    var encoder = new Encoder();
    encoder.writeLong(TAG);
    CODEC.encode(delta, encoder);
    var extended = new ArrayList<>(parts);
    extended.add(new LogPart(TAG, encoder.asBytes()));
    return extended;
  }

  /** Returns nothing for the part of another tag. */
  public static Optional<MetadataDelta> decodePart(Bytes payload) {
    var decoder = new Decoder(payload);
    return payload.length() > Long.BYTES && decoder.readLong() == TAG
        ? Optional.of(CODEC.decode(decoder))
        : Optional.empty();
  }
}
