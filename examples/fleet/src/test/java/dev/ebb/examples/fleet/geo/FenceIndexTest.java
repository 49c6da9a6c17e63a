package dev.ebb.examples.fleet.geo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.algorithm.PointLocation;
import org.locationtech.jts.geom.Coordinate;

class FenceIndexTest {
  private final Random random = new Random(3);

  /** On a small lattice, many points are on edges, on vertices, or level with vertices. */
  @Test
  void containmentAgreesWithJts() {
    for (int id = 1; id <= 500; id++) {
      Fence fence = generateFence(id, 0, 0, 6);
      int[] ring = fence.ring();
      Coordinate[] closedRing =
          IntStream.rangeClosed(0, ring.length / 2)
              .map(vertex -> 2 * vertex % ring.length)
              .mapToObj(index -> new Coordinate(ring[index + 1], ring[index]))
              .toArray(Coordinate[]::new);
      for (int lat = -7; lat <= 7; lat++) {
        for (int lon = -7; lon <= 7; lon++) {
          assertThat(fence.contains(lat, lon))
              .as("(%d, %d) in %s", lat, lon, Arrays.toString(ring))
              .isEqualTo(PointLocation.isInRing(new Coordinate(lon, lat), closedRing));
        }
      }
    }
  }

  @Test
  void excludesInteriorOfHoleButNotItsBoundary() {
    Fence fence =
        Fence.create(1, 50, new int[] {0, 0, 0, 9, 9, 9, 9, 0}, new int[] {3, 3, 3, 6, 6, 6, 6, 3});

    assertThat(IntStream.rangeClosed(-1, 10).filter(lon -> fence.contains(4, lon)))
        .containsExactly(0, 1, 2, 3, 6, 7, 8, 9);
  }

  @Test
  void isExactOnWorldSizedEdge() {
    Fence fence =
        Fence.create(
            1,
            50,
            new int[] {
              -90_000_000, -180_000_000, 90_000_000, 180_000_000, 90_000_000, -180_000_000
            });

    assertThat(fence.contains(44_999_999, 89_999_998)).isTrue();
    assertThat(fence.contains(44_999_999, 89_999_999)).isFalse();
  }

  @Test
  void agreesWithLinearSearchOverMixedSizes() {
    List<Fence> fences =
        IntStream.rangeClosed(1, 1000)
            .mapToObj(
                id ->
                    generateFence(
                        id, generateCoordinate(), generateCoordinate(), generateRadius(id)))
            .toList();
    var shuffled = new ArrayList<>(fences);
    Collections.shuffle(shuffled, random);
    var index = new FenceIndex(shuffled);

    var prefetcher = new FencePrefetcher(index);
    var foundIds = new HashSet<Integer>();
    for (int iteration = 0; iteration < 20_000; iteration++) {
      int lat = generateCoordinate();
      int lon = generateCoordinate();
      prefetcher.addPosition(lat, lon);
      prefetcher.loadAddedPositions();
      Optional<Fence> expected =
          fences.stream().filter(fence -> fence.contains(lat, lon)).findFirst();
      assertThat(index.findFence(lat, lon)).isSameAs(expected.orElse(null));
      expected.ifPresent(fence -> foundIds.add(fence.id()));
    }
    assertThat(foundIds).hasSizeGreaterThan(100);
  }

  @Test
  void findsNothingWithoutFences() {
    assertThat(new FenceIndex(List.of()).findFence(1, 2)).isNull();
  }

  /** The largest fences have the highest ids, so that they do not hide all others. */
  private int generateRadius(int id) {
    return id % 50 == 0 ? 1 << (15 + id * id / 100_000) : random.nextInt(1, 4000);
  }

  private int generateCoordinate() {
    return random.nextInt(-100_000, 100_000);
  }

  private Fence generateFence(int id, int lat, int lon, int radius) {
    var ring = new int[2 * random.nextInt(3, 9)];
    Arrays.setAll(
        ring, index -> (index % 2 == 0 ? lat : lon) + random.nextInt(-radius, radius + 1));
    return Fence.create(id, 50, ring);
  }
}
