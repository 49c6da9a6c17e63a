package dev.ebb.worker.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class CompressionTest {
  private static final Bytes REPETITIVE = Bytes.encodeUtf8("abc".repeat(10_000));

  private final UnaryOperator<Bytes> compressor =
      Compression.createCompressor(/* isSingleMachine= */ false);

  @Test
  void shrinksARecordToNoLessThanAThird() {
    Bytes payload = compressor.apply(REPETITIVE);

    assertThat(payload.length()).isEqualTo(10_000);
    assertThat(Compression.decompress(payload)).isEqualTo(REPETITIVE);
  }

  @Test
  void keepsAnIncompressibleRecord() {
    byte[] record = new byte[10_000];
    new Random(1).nextBytes(record);

    assertThat(compressor.apply(Bytes.wrap(record)).array()).isEqualTo(record);
  }

  @Test
  void compressesNothingWithinOneMachine() {
    assertThat(Compression.createCompressor(/* isSingleMachine= */ true).apply(REPETITIVE))
        .isEqualTo(REPETITIVE);
  }

  @Test
  void rejectsAMalformedFrame() {
    Bytes payload = compressor.apply(REPETITIVE);
    payload.array()[6]++;

    assertThatThrownBy(() -> Compression.decompress(payload)).isInstanceOf(DecodingException.class);
  }
}
