package dev.ebb.state.standby;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ByteMatricesTest {
  private static final int GAP_BYTES = 3;

  @ParameterizedTest
  @CsvSource({"2, 30", "30, 7", "8, 8", "9, 8", "16, 23", "75, 101"})
  void transposesRowsAndLeavesTheGapsBetweenThem(int rowCount, int columnCount) {
    int[] sourceOffsets = listOffsets(rowCount, columnCount);
    int[] targetOffsets = listOffsets(columnCount, rowCount);
    byte[] source = new byte[rowCount * (columnCount + GAP_BYTES)];
    new Random(1).nextBytes(source);
    byte[] expected = new byte[columnCount * (rowCount + GAP_BYTES)];
    for (int row = 0; row < rowCount; row++) {
      for (int column = 0; column < columnCount; column++) {
        expected[targetOffsets[column] + row] = source[sourceOffsets[row] + column];
      }
    }
    byte[] target = new byte[expected.length];

    ByteMatrices.transposeRows(source, sourceOffsets, target, targetOffsets);

    assertThat(target).isEqualTo(expected);
  }

  private static int[] listOffsets(int rowCount, int rowBytes) {
    return IntStream.range(0, rowCount)
        .map(row -> GAP_BYTES + row * (rowBytes + GAP_BYTES))
        .toArray();
  }
}
