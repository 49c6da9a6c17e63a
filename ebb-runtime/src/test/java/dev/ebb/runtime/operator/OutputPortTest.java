package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutputPortTest {
  /** A replay routes a batch at the same record only if it measures the same samples. */
  @Test
  void stepsThroughEverySampledIndex() {
    int endIndex = 1 << 22;
    assertThat(
            IntStream.iterate(5, index -> index < endIndex, OutputPort::findNextSample).toArray())
        .isEqualTo(IntStream.range(0, endIndex).filter(OutputPort::isSampled).toArray());
  }
}
