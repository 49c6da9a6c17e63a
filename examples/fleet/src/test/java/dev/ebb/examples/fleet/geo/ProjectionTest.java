package dev.ebb.examples.fleet.geo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ProjectionTest {
  private static final Projection EQUATOR = Projection.centerOn(0, 0);

  @Test
  void scalesLongitudeByLatitudeOfOrigin() {
    assertThat(EQUATOR.measureDistance(0, 1_000_001)).isEqualTo(111_195);
    assertThat(Projection.centerOn(60_000_000, 0).measureDistance(60_000_000, 1_000_000))
        .isEqualTo(55_597);
  }

  @Test
  void measuresToInteriorOrEndOfNearestSegment() {
    assertThat(EQUATOR.measureDistance(createPolyline(9000, -9000, 1000, -9000, 1000, 9000)))
        .isEqualTo(111);
    assertThat(EQUATOR.measureDistance(createPolyline(3000, 4000, 3000, 9000))).isEqualTo(555);
    assertThat(EQUATOR.measureDistance(createPolyline(3000, 9000, 3000, 4000))).isEqualTo(555);
  }

  @Test
  void treatsEmptySegmentAsPoint() {
    assertThat(EQUATOR.measureDistance(createPolyline(3000, 4000, 3000, 4000))).isEqualTo(555);
  }

  @Test
  void measuresAcrossAntimeridian() {
    assertThat(Projection.centerOn(0, 179_999_900).measureDistance(0, -179_999_900)).isEqualTo(22);
    assertThat(
            Projection.centerOn(0, -179_999_900)
                .measureDistance(createPolyline(1000, 179_999_000, 1000, -179_999_000)))
        .isEqualTo(111);
  }

  @Test
  void doesNotOverflowOnExtremePoints() {
    assertThat(Projection.centerOn(0, 180_000_000).measureDistance(0, Integer.MIN_VALUE))
        .isEqualTo(218_774_344);
  }

  private static Bytes createPolyline(int... coordinates) {
    var buffer = ByteBuffer.allocate(1 + coordinates.length * Integer.BYTES).position(1);
    buffer.asIntBuffer().put(coordinates);
    return new Bytes(buffer.array(), 1, buffer.remaining());
  }
}
