package dev.ebb.state.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import org.junit.jupiter.api.Test;

final class EntryColumnsTest {
  @Test
  void entriesOfEqualLengthsAreStoredByBytePosition() {
    Bytes packed = pack(1, 3, 'a', 10, 20, /* tombstone */ 1, 0, 'b', 1, 3, 'c', 11, 21);

    assertThat(packed).isEqualTo(toBytes(1, 3, 2, 'a', 'c', 10, 11, 20, 21, 1, 0, 1, 'b'));
    assertThat(EntryColumns.unpackEntries(packed))
        .isEqualTo(toBytes(1, 3, 'a', 10, 20, 1, 3, 'c', 11, 21, 1, 0, 'b'));
  }

  @Test
  void emptyEntryMayRepeat() {
    assertThat(EntryColumns.unpackEntries(pack(0, 0, 0, 0))).isEqualTo(toBytes(0, 0, 0, 0));
  }

  private static Bytes pack(int... entries) {
    var packed = new Encoder();
    EntryColumns.packEntries(toBytes(entries), packed);
    return packed.asBytes();
  }

  private static Bytes toBytes(int... values) {
    var bytes = new Encoder();
    for (int value : values) {
      bytes.writeByte(value);
    }
    return bytes.asBytes();
  }
}
