package dev.ebb.worker.topic;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.cluster.io.VersionedCodec;
import org.jspecify.annotations.Nullable;

/** The payload of a {@link ProducerBatch} from a source connector or an operator. */
public sealed interface SourcePayload permits SourceBatch, RedriveBatch, DiscardBatch {
  /** Version 0 is a bare Kafka batch, which starts with a base offset of 0. */
  Codec<SourcePayload> CODEC = new VersionedCodec<>("a source's payload", 1, SourcePayload.class);

  /**
   * Returns records for the input topic, in the form that the {@link BatchDecoder} reads, or none.
   */
  Bytes records();

  /** Returns null if the payload of {@code batch} has only records. */
  static @Nullable SourcePayload decode(ProducerBatch batch) {
    Bytes payload = batch.payload();
    return batch.producerId() < ProducerBatch.NO_PRODUCER_ID
            && payload.length() > 0
            && payload.array()[payload.offset()] != 0
        ? CODEC.decode(new Decoder(payload))
        : null;
  }

  /** Returns the records of {@code batch} for the input topic, whoever has sent it. */
  static Bytes readRecords(ProducerBatch batch) {
    SourcePayload source = decode(batch);
    return source == null ? batch.payload() : source.records();
  }

  default Bytes encode() {
    return Bytes.wrap(CODEC.toByteArray(this));
  }
}
