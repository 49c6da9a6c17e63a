package dev.ebb.benchmarks.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.benchmarks.workload.Fence;
import dev.ebb.benchmarks.workload.Point;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GeometryTest {
  @Test
  void fenceCoversEachPolygonExceptInteriorsOfHoles() {
    var withHole = new Fence.Polygon(createSquare(0, 6), List.of(createSquare(1, 5)));
    var insideHole = new Fence.Polygon(createSquare(3, 4), List.of());
    var index = new FenceIndex(List.of(new Fence(1, 50, List.of(withHole, insideHole))));

    assertThat(
            IntStream.rangeClosed(-1, 7)
                .filter(longitude -> index.findFence(new Point(3, longitude)) != null))
        .containsExactly(0, 1, 3, 4, 5, 6);
  }

  @Test
  void measuresAcrossAntimeridianInBothDirections() {
    var east = new Point(0, 179_999_900);
    var west = new Point(0, -179_999_900);

    assertThat(new Projection(east).getDistance(west)).isEqualTo(22);
    assertThat(new Projection(west).getDistance(east)).isEqualTo(22);
  }

  private static List<Point> createSquare(int min, int max) {
    return List.of(
        new Point(min, min),
        new Point(min, max),
        new Point(max, max),
        new Point(max, min),
        new Point(min, min));
  }
}
