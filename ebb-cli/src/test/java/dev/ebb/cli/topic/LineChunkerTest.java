package dev.ebb.cli.topic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.gateway.rpc.JsonLines;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LineChunkerTest {
  @Test
  void cutsOnlyBetweenLinesAndNumbersThem() throws IOException {
    String text = "1\r\n".repeat(600_000) + ("2".repeat(999) + "\n").repeat(9000) + "3";
    var chunker = new LineChunker(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));

    var joined = new StringBuilder();
    for (var chunk = chunker.readChunk(); chunk != null; chunk = chunker.readChunk()) {
      String lines = new String(chunk.text(), StandardCharsets.UTF_8);
      assertThat(chunk.firstLineNumber()).isEqualTo(joined.toString().lines().count() + 1);
      assertThat(lines.lines().count()).isLessThanOrEqualTo(JsonLines.MAX_RECORD_COUNT);
      joined.append(lines);
      chunker.adaptSize(Duration.ZERO);
    }
    assertThat(joined.toString().equals(text)).isTrue();
  }

  @Test
  void keepsSizeAfterQuickChunksThatAreNotFull() throws IOException {
    byte[] line = ("1".repeat(1023) + "\n").getBytes(StandardCharsets.UTF_8);
    var writer = new PipedOutputStream();
    var chunker = new LineChunker(new PipedInputStream(writer, 1 << 20));
    writer.write(line);
    chunker.readChunk();
    chunker.adaptSize(Duration.ofMillis(10));

    for (int count = 0; count < 256; count++) {
      writer.write(line);
    }
    assertThat(chunker.readChunk().text()).hasSize(64 << 10);
  }

  @Test
  void sizesChunksByTheirDuration() throws IOException {
    var chunker =
        new LineChunker(
            new ByteArrayInputStream(
                ("1".repeat(1023) + "\n").repeat(9000).getBytes(StandardCharsets.UTF_8)));

    assertThat(chunker.readChunk().text()).hasSize(64 << 10);
    chunker.adaptSize(Duration.ofMillis(10));
    assertThat(chunker.readChunk().text()).hasSize(128 << 10);
    chunker.adaptSize(Duration.ofSeconds(4));
    assertThat(chunker.readChunk().text()).hasSize(32 << 10);
  }
}
