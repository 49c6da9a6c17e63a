package dev.ebb.worker.changelog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.format.EntryCursor;
import org.junit.jupiter.api.Test;

class ChangelogBufferTest {
  @Test
  void keepsOnlyTheLastWriteOfEachKey() {
    var repeated = new ChangelogBuffer();
    for (int count = 0; count < ChangelogBuffer.MAX_BYTES; count++) {
      repeated.addWrite(encodeEntry(count % 2, count % 7));
    }
    var last = new ChangelogBuffer();
    for (ChangelogBuffer buffer : new ChangelogBuffer[] {repeated, last}) {
      buffer.addWrite(encodeEntry(0, 3));
      buffer.addWrite(encodeEntry(1, EntryCursor.TOMBSTONE));
    }

    assertThat(repeated.toChangelog(0)).isEqualTo(last.toChangelog(0));
    assertThat(repeated.getSizeBytes()).isEqualTo(last.toChangelog(0).writes().length());
  }

  private static Bytes encodeEntry(int key, int valueLength) {
    var entry = new Encoder();
    EntryCursor.writeHeader(entry, 1, valueLength);
    entry.writeByte(key);
    entry.extend(Math.max(valueLength, 0));
    return entry.asBytes();
  }
}
