package dev.ebb.cli.connect;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.system.ConfigurationException;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredStartTimeTest {
  private static final SourcePosition COPIED = new SourcePosition(10, 0, null, false);
  private static final SourcePosition SKIPPED = COPIED.withAwaitingStart(true);

  @Test
  void refusesAnotherTimeOnceARecordIsCopied() {
    assertThatThrownBy(() -> StoredStartTime.checkChange(0, 2000, List.of(SKIPPED, COPIED)))
        .hasMessageContainingAll("--start-time 1970-01-01T00:00:02Z", "the oldest record");
  }

  @Test
  void allowsOnlyALaterTimeAfterSkippedRecords() {
    List<SourcePosition> positions = List.of(SKIPPED, SourcePosition.NONE);

    assertThatCode(() -> StoredStartTime.checkChange(1000, 2000, positions))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> StoredStartTime.checkChange(2000, 1000, positions))
        .isInstanceOf(ConfigurationException.class);
  }
}
