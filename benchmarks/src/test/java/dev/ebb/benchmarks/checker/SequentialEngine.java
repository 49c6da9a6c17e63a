package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.reference.Alert;
import dev.ebb.benchmarks.reference.FenceIndex;
import dev.ebb.benchmarks.reference.PositionResult;
import dev.ebb.benchmarks.reference.Rollup;
import dev.ebb.benchmarks.reference.TruckReference;
import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.Fence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A correct engine, which processes one interleaving of the trucks' events in a single loop. */
final class SequentialEngine {
  private final FenceIndex fences;
  private final Map<Integer, TruckReference> trucks = new HashMap<>();
  private final Map<PositionResult.DriverDay, Long> totals = new HashMap<>();
  private final Map<Rollup.Key, Rollup> rollups = new LinkedHashMap<>();
  private final List<OutputRecord> records = new ArrayList<>();

  private SequentialEngine(List<Fence> fences) {
    this.fences = new FenceIndex(fences);
  }

  static List<OutputRecord> processEvents(List<Fence> fences, List<Event> events) {
    var engine = new SequentialEngine(fences);
    events.forEach(engine::applyEvent);
    engine.rollups.values().forEach(engine::emitRollup);
    return OutputRecord.numberAlerts(engine.records);
  }

  private void applyEvent(Event event) {
    TruckReference truck =
        trucks.computeIfAbsent(event.truck(), id -> new TruckReference(id, fences));
    switch (event) {
      case Event.Position position -> applyResult(truck.applyPosition(position));
      case Event.Assignment assignment -> truck.applyAssignment(assignment);
      case Event.Leg leg -> truck.applyLeg(leg);
      case Event.Invalid invalid ->
          records.add(
              new OutputRecord(
                  Outputs.REJECTS, Integer.toString(invalid.truck()), invalid.value()));
    }
  }

  private void applyResult(PositionResult result) {
    result.alerts().forEach(this::emitAlert);
    long points = result.contribution().points();
    long total = totals.merge(result.getDriverDay(), points, Long::sum);
    if (total / 100 > (total - points) / 100) {
      emitAlert(result.createLowScoreAlert((int) (total / 100)));
    }
    rollups.merge(result.contribution().key(), result.contribution(), Rollup::plus);
  }

  private void emitAlert(Alert alert) {
    ObjectNode json =
        JsonMapper.shared()
            .createObjectNode()
            .put("depot", alert.depot())
            .put("type", alert.type().name().toLowerCase(Locale.ROOT))
            .put("truck", alert.truck())
            .put("driver", alert.driver())
            .put("seq", alert.seq())
            .put("ts", alert.timestamp())
            .put("digest", HexFormat.of().toHexDigits(alert.digest()));
    if (alert.fence() != 0) {
      json.put("fence", alert.fence());
    }
    if (alert.level() != 0) {
      json.put("day", alert.day()).put("level", alert.level());
    }
    records.add(new OutputRecord(Outputs.ALERTS, Integer.toString(alert.depot()), json.toString()));
  }

  private void emitRollup(Rollup rollup) {
    ObjectNode json =
        JsonMapper.shared()
            .createObjectNode()
            .put("region", rollup.key().region())
            .put("minute", rollup.key().minute())
            .put("positions", rollup.positions())
            .put("meters", rollup.meters())
            .put("off_meters", rollup.offMeters())
            .put("unrouted", rollup.unrouted())
            .put("points", rollup.points())
            .put("alerts", rollup.alerts())
            .put("checksum", HexFormat.of().toHexDigits(rollup.checksum()));
    records.add(
        new OutputRecord(
            Outputs.ROLLUPS, Integer.toString(rollup.key().region()), json.toString()));
  }
}
