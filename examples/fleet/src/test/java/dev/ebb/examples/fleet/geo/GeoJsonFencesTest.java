package dev.ebb.examples.fleet.geo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeoJsonFencesTest {
  private static final String GEO_JSON =
      """
      {"type":"FeatureCollection","features":[
      {"properties":{"id":7,"limit":80},"geometry":{"type":"Polygon","coordinates":[[[0,0],[1,0],[0,1]]]}},
      {"properties":{"id":3.0,"limit":50},"geometry":{"coordinates":
      [[[-87.68,41.795],[-87.67,41.795,12],[-87.67,41.805]],[[5,5],[6,5],[5,6]]],"type":"Polygon" }}
      ]}
      """;

  @Test
  void readsRingsDespiteByteOrderMarkAndCrlf() {
    List<Fence> fences = parseText("\uFEFF" + GEO_JSON.replace("\n", "\r\n"));

    assertThat(fences).extracting(Fence::id).containsExactly(7, 3);
    assertThat(fences).extracting(Fence::limitKmh).containsExactly(80, 50);
    assertThat(fences.getLast().ring())
        .containsExactly(41_795_000, -87_680_000, 41_795_000, -87_670_000, 41_805_000, -87_670_000);
    assertThat(fences.getLast().holes()).hasDimensions(1, 6);
  }

  @Test
  void readsMultiPolygonWithQuotedProperties() {
    List<Fence> fences =
        parseText(
            """
            {"features":[{"properties":{"id":"7","limit":"80.0"},"geometry":{"type":"MultiPolygon",
            "coordinates":[[[[0,0],[1,0],[0,1]]],[[[5,5],[6,5],[5,6]]]]}}]}
            """);

    assertThat(fences).extracting(Fence::minLon).containsExactly(0, 5_000_000);
    assertThat(fences).allMatch(fence -> fence.id() == 7 && fence.limitKmh() == 80);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "id":3.0       | "id":0         | features[1]: property 'id' must be an integer from 1
          "id":3.0       | "id":3.5       | features[1]: property 'id' must be an integer from 1
          "id":3.0       | "id":"3.5"     | features[1]: property 'id' must be an integer from 1
          "id":3.0       | "id":7         | features[1]: an earlier feature has the same id, 7
          "limit":50     | "speed":50     | features[1]: property 'limit' must be an integer from 0
          "Polygon" }    | "Point"}       | features[1]: fence 3 must be a Polygon
          [0,0],[1,0]    | [0,0]          | features[0]: each ring of fence 7 must have at least 3
          [-87.68,41.795]| [41.795,-97.68]| features[1]: fence 3 has the vertex [41.795,-97.68]
          [-87.68,41.795]| [-87.68]       | features[1]: fence 3 has the vertex [-87.68]
          "features"     | "items"        | expected a FeatureCollection
          "features":    | "features"     | invalid JSON
          "limit":50     | "limit":50,    | line 3: invalid JSON
          """)
  void namesCauseAndFeature(String target, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> parseText(GEO_JSON.replace(target, replacement)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static List<Fence> parseText(String geoJson) {
    return GeoJsonFences.parseFences(geoJson.getBytes(StandardCharsets.UTF_8));
  }
}
