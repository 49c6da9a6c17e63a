package dev.ebb.worker.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ProducerPositionTest {
  /** A position from a snapshot has a plain list, and so never takes the shortcut of a session. */
  @Test
  void advancesAsItsStoredCopyDoes() {
    var random = new Random(1);
    var position = new ProducerPosition(7, 0, 0, List.of(), Long.MIN_VALUE);
    long sessionId = 0;
    int shortcutCount = 0;
    for (int step = 0; step < 20_000; step++) {
      sessionId = random.nextInt(30) == 0 ? random.nextInt(12) : sessionId;
      var batch =
          new ProducerBatch(
              7,
              position.epoch() + (random.nextInt(100) == 0 ? 1 : 0),
              position.nextSequence(),
              random.nextInt(200),
              random.nextLong(),
              Bytes.EMPTY,
              sessionId,
              new RecordFingerprint(step, random.nextInt()));
      var stored =
          new ProducerPosition(
              7,
              position.epoch(),
              position.nextSequence(),
              List.copyOf(position.unconfirmed()),
              position.evictedTimestampMs());
      var expectedArchive = new ArrayList<RecordFingerprint>();
      var archive = new ArrayList<RecordFingerprint>();
      shortcutCount += position.unconfirmed() instanceof SessionBatches ? 1 : 0;

      position = position.advance(batch, step, archive::add);

      assertThat(position).isEqualTo(stored.advance(batch, step, expectedArchive::add));
      assertThat(archive).isEqualTo(expectedArchive);
    }
    assertThat(shortcutCount).isBetween(2000, 18_000);
  }
}
