package dev.ebb.benchmarks.workload;

import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** Values that each break one input rule of the pipeline. */
final class InvalidValues {
  private static final String POSITION =
      "{\"truck\":%d,\"seq\":%d,\"ts\":1767225600000,\"lat\":41.5,\"lon\":-87.5,\"speed\":50.0,\"waypoint\":7}";

  private static final List<String> TEMPLATES =
      List.of(
          "truck %d sent frame %d as plain text",
          POSITION.substring(0, POSITION.length() - 6),
          POSITION.replace("41.5", "90.5"),
          POSITION.replace("50.0", "\"50.0\""),
          POSITION.replace("-87.5", "null"),
          POSITION.replace(":7}", ":7.5}"),
          POSITION.replace(",\"waypoint\":7", ""),
          POSITION.replace("{", "{\"type\":\"refuel\","),
          "{\"type\":\"assignment\",\"truck\":%d,\"seq\":%d,\"driver\":-1,\"depot\":1,\"region\":1,\"limit\":90}",
          "{\"type\":\"leg\",\"truck\":%d,\"seq\":%d,\"leg\":0,\"points\":\"AAAAAAAAAAA=\"}");

  private InvalidValues() {}

  static Event.Invalid createEvent(int truck, long seq, RandomGenerator random) {
    String template = TEMPLATES.get(random.nextInt(TEMPLATES.size()));
    return new Event.Invalid(truck, String.format(Locale.ROOT, template, truck, seq));
  }
}
