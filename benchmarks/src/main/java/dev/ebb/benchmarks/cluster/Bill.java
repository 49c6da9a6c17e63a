package dev.ebb.benchmarks.cluster;

import java.util.Locale;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What the cluster's usage in some period would cost if it lasted for 24 hours. */
public record Bill(double cores, double crossZoneTraffic, double objectReads, double objectWrites) {
  /** Returns nothing if the response of {@code GET /history} has no bill. */
  static Optional<Bill> parse(String json) {
    JsonNode history = JsonMapper.shared().readTree(json);
    JsonNode bill = history.path("bill");
    if (!bill.isObject()) {
      return Optional.empty();
    }
    double factor = 24 / history.required("cost").required("recorded_hours").asDouble();
    return Optional.of(
        new Bill(
            factor * bill.required("cores").asDouble(),
            factor * bill.required("cross_zone_traffic").asDouble(),
            factor * bill.required("object_reads").asDouble(),
            factor * bill.required("object_writes").asDouble()));
  }

  public String describe() {
    return String.format(
        Locale.ROOT,
        "bill for 24 hours: %.2f; cores %.2f, between zones %.2f, store reads %.2f, writes %.2f",
        cores + crossZoneTraffic + objectReads + objectWrites,
        cores,
        crossZoneTraffic,
        objectReads,
        objectWrites);
  }
}
