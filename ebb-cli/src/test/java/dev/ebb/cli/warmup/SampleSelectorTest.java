package dev.ebb.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SampleSelectorTest {
  @Test
  void keepsTheFirstBatchesAndLaterOnesWithRareSizes() {
    List<Bytes> batches =
        Stream.of(100, 100, 101, 60, 100, 61, 3000)
            .map(size -> Bytes.wrap(new byte[size]))
            .toList();

    assertThat(SampleSelector.selectBatches(batches, SampleSelectorTest::repeatPayload))
        .extracting(Bytes::length)
        .containsExactly(100, 100, 60, 3000);
  }

  private static List<Message> repeatPayload(Bytes payload) {
    return Collections.nCopies(
        SampleSelector.RECORD_COUNT / 2, new Message(null, payload, List.of(), 0));
  }
}
