package dev.ebb.gateway.batch;

import static dev.ebb.gateway.batch.Batches.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Cancellable;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class PendingBatchesTest {
  private final PendingBatches batches = new PendingBatches();

  @Test
  void workerTakesTheGatewaysRecordsOnce() {
    DecodedBatch batch = decodeValue("value");
    batches.cacheRecords(batch);

    assertThat(batches.decodeBatch(batch.payload())).isSameAs(batch.messages());
    assertThat(batches.decodeBatch(batch.payload()))
        .isNotSameAs(batch.messages())
        .isEqualTo(batch.messages());
  }

  @Test
  void cachesNothingPastItsLimitUntilBatchesAreAnswered() {
    var registrations = new ArrayList<Cancellable>();
    for (int count = 0; count < 16; count++) {
      registrations.add(batches.cacheRecords(decodeValue("x".repeat(2 << 20))));
    }
    DecodedBatch batch = decodeValue("value");
    registrations.add(batches.cacheRecords(batch));
    assertThat(batches.decodeBatch(batch.payload())).isNotSameAs(batch.messages());

    registrations.forEach(Cancellable::cancel);
    batches.cacheRecords(batch);
    assertThat(batches.decodeBatch(batch.payload())).isSameAs(batch.messages());
  }

  private DecodedBatch decodeValue(String value) {
    Bytes payload = Bytes.wrap(encodeValue(0, value));
    return batches.getDecoder().decode(BatchHeader.parse(payload), payload);
  }
}
