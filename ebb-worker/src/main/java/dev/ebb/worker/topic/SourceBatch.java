package dev.ebb.worker.topic;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.cluster.io.VersionedCodec;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a source connector's {@link ProducerBatch}.
 *
 * @param records in the form that the {@link BatchDecoder} reads, or empty
 */
public record SourceBatch(SourceReport report, Bytes records) {
  /** Version 0 is a Kafka batch without a report, which starts with a base offset of 0. */
  private static final int FORMAT_VERSION = 1;

  private static final Codec<SourceBatch> CODEC =
      new VersionedCodec<>("a source batch", FORMAT_VERSION, Codecs.ofRecord(SourceBatch.class));

  /** Returns null if {@code batch} has no report, so that its payload is its records. */
  public static @Nullable SourceBatch decode(ProducerBatch batch) {
    Bytes payload = batch.payload();
    return batch.producerId() < ProducerBatch.NO_PRODUCER_ID
            && payload.length() > 0
            && payload.array()[payload.offset()] != 0
        ? CODEC.decode(new Decoder(payload))
        : null;
  }

  public Bytes encode() {
    return Bytes.wrap(CODEC.toByteArray(this));
  }
}
