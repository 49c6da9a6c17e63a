package dev.ebb.cli.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReadAheadInputStreamTest {
  private static final int CAPACITY_BYTES = 256 << 10;

  @Test
  void fillsItsCapacityBeforeTheFirstRead() throws IOException {
    var expected = new byte[4 * CAPACITY_BYTES + 1];
    new Random(1).nextBytes(expected);

    try (var input = new ReadAheadInputStream(new ByteArrayInputStream(expected), CAPACITY_BYTES)) {
      while (input.available() < CAPACITY_BYTES) {
        Thread.onSpinWait();
      }
      assertThat(input.readAllBytes()).isEqualTo(expected);
    }
  }

  @Test
  void throwsFailureOfSourceAfterItsBytes() throws IOException {
    InputStream closed = InputStream.nullInputStream();
    closed.close();
    var source = new SequenceInputStream(new ByteArrayInputStream(new byte[] {7}), closed);

    try (var input = new ReadAheadInputStream(source, CAPACITY_BYTES)) {
      assertThat(input.read()).isEqualTo(7);
      assertThatIOException().isThrownBy(input::read).withMessage("Stream closed");
    }
  }
}
