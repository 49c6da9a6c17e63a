package dev.ebb.benchmarks.noise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowdownTraceTest {
  @TempDir Path directory;

  @Test
  void generatesTheQuantilesOfTheRecordedMachines() {
    SlowdownTrace trace = SlowdownTrace.generateTrace(7, 100);
    double[] slowdowns =
        IntStream.range(0, 100_000)
            .mapToDouble(index -> trace.getSlowdown(index % 100, index / 10))
            .sorted()
            .toArray();

    assertThat(slowdowns[50_000]).isCloseTo(1.23, within(0.04));
    assertThat(slowdowns[90_000]).isCloseTo(1.57, within(0.06));
    assertThat(slowdowns[99_000]).isCloseTo(2.08, within(0.15));
  }

  @Test
  void replaysAFileInCyclesWithTheGainAsExponent() throws IOException {
    SlowdownTrace trace = readTrace("\uFEFF200\t100\r\n\r\n200 50\r\n");

    assertThat(new double[] {trace.getSlowdown(1, 10), trace.getSlowdown(1, 11)})
        .containsExactlyInAnyOrder(1, 0.5);
    assertThat(new CpuNoise.Config(trace, 2).computeLostShare(2, 0)).isCloseTo(0.78, within(1e-9));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "100 100\n100", "100 fast"})
  void refusesAMalformedFile(String text) {
    assertThatThrownBy(() -> readTrace(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("trace.tsv");
  }

  private SlowdownTrace readTrace(String text) throws IOException {
    return SlowdownTrace.readTrace(Files.writeString(directory.resolve("trace.tsv"), text), 1, 3);
  }
}
