package dev.ebb.worker.format;

import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import java.util.ArrayList;
import java.util.List;

/**
 * The form of a block's producer batches in the log. Most have no payload there, since their
 * records are {@link Input.Parsed}, so their headers are written as differences.
 */
final class ProducedCodec {
  private ProducedCodec() {}

  static void encodeBatches(List<Input.Produced> inputs, long blockTimeMs, Encoder encoder) {
    encoder.writeVarLong(inputs.size());
    long producerId = 0;
    for (Input.Produced input : inputs) {
      ProducerBatch batch = input.batch();
      encoder.writeSignedVarLong(batch.producerId() - producerId);
      producerId = batch.producerId();
      encoder.writeVarLong(batch.producerEpoch());
      encoder.writeVarLong(batch.baseSequence());
      encoder.writeVarLong(batch.recordCount());
      encoder.writeLong(batch.fingerprint());
      encoder.writeBytes(batch.payload());
      encoder.writeSignedVarLong(batch.sessionId());
      encoder.writeSignedVarLong(blockTimeMs - batch.lastRecord().timestampMs());
      encoder.writeInt(batch.lastRecord().checksum());
      encoder.writeSignedVarLong(input.originTimeMs() - blockTimeMs);
      Codecs.BOOLEAN.encode(input.isForwarded(), encoder);
    }
  }

  static List<Input.Produced> decodeBatches(Decoder decoder, long blockTimeMs) {
    var inputs = new ArrayList<Input.Produced>();
    long producerId = 0;
    for (int count = decoder.readLength(); count > 0; count--) {
      producerId += decoder.readSignedVarLong();
      var batch =
          new ProducerBatch(
              producerId,
              /* producerEpoch= */ (int) decoder.readVarLong(),
              /* baseSequence= */ (int) decoder.readVarLong(),
              /* recordCount= */ (int) decoder.readVarLong(),
              /* fingerprint= */ decoder.readLong(),
              /* payload= */ decoder.readBytes(),
              /* sessionId= */ decoder.readSignedVarLong(),
              new RecordFingerprint(blockTimeMs - decoder.readSignedVarLong(), decoder.readInt()));
      inputs.add(
          new Input.Produced(
              batch, blockTimeMs + decoder.readSignedVarLong(), Codecs.BOOLEAN.decode(decoder)));
    }
    return inputs;
  }
}
