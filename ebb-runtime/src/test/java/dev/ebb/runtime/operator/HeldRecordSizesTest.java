package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeldRecordSizesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 8, 9, 256, 2001})
  void countsEachRecordOnceIfOnlyTheLastIsLarge(int recordCount) {
    long overheadBytes = HeldRecordSizes.extrapolateBytes(recordCount, _ -> 0);

    long byteCount =
        HeldRecordSizes.extrapolateBytes(
            recordCount, index -> index == recordCount - 1 ? 900_000 : 100);

    assertThat(byteCount - overheadBytes).isEqualTo(900_000 + 100L * (recordCount - 1));
  }
}
