package dev.ebb.examples.fleet;

import dev.ebb.api.KeyType;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stream;
import dev.ebb.examples.fleet.event.Alert;
import dev.ebb.examples.fleet.event.DriverSample;
import dev.ebb.examples.fleet.event.Enriched;
import dev.ebb.examples.fleet.event.Geofenced;
import dev.ebb.examples.fleet.event.Rollup;
import dev.ebb.examples.fleet.geo.FenceIndex;
import dev.ebb.examples.fleet.geo.GeoJsonFences;
import dev.ebb.examples.fleet.telemetry.Telemetry;
import java.time.Duration;
import java.util.List;

/**
 * Turns truck telemetry into alerts and per-minute rollups. See {@code
 * docs/reference/fleet-pipeline.md}.
 */
public final class FleetPipeline implements PipelineDefinition {
  /** With {@link RollupStage#EMIT_DELAY_MS}, leaves half of a row's one second to the engine. */
  private static final Duration COMBINE_DELAY = Duration.ofMillis(250);

  @Override
  public String getName() {
    return "fleet";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    var fences =
        new FenceIndex(
            parameters.getFile("fences").map(GeoJsonFences::parseFences).orElse(List.of()));

    var parse = new ParseStage(new Work(parameters, "parse"));
    var enrich = new EnrichStage(new Work(parameters, "enrich"));
    var geofence = new GeofenceStage(fences, new Work(parameters, "geofence"));
    var deviation = new DeviationStage(new Work(parameters, "deviation"));
    var scoring = new ScoringStage(new Work(parameters, "scoring"));
    var alerting = new AlertingStage(new Work(parameters, "alerting"));
    var rollups = new RollupStage(new Work(parameters, "rollups"));

    Stream<Telemetry> telemetry =
        pipeline.readFrom("telemetry").flatMap("parse", parse, Telemetry.CODEC);
    telemetry.getSideOutput(ParseStage.REJECTS).sinkTo("rejects", message -> message);

    Stream<DriverSample> samples =
        telemetry
            .keyBy(Telemetry::truck, KeyType.INT)
            .process("enrich", enrich, Enriched.CODEC)
            .process("geofence", geofence, Geofenced.CODEC)
            .process("deviation", deviation, DriverSample.CODEC);

    Stream<Rollup> scored =
        samples.keyBy(DriverSample::driver, KeyType.INT).process("scoring", scoring, Rollup.CODEC);
    Stream<Rollup> positionTotals =
        scored.combine("position-totals", Rollup::key, Rollup::plus, COMBINE_DELAY);

    Stream<Alert> alerts =
        samples
            .getSideOutput(DeviationStage.CANDIDATES)
            .union(scored.getSideOutput(ScoringStage.CANDIDATES))
            .keyBy(candidate -> candidate.incident().depot(), KeyType.INT)
            .process("alerting", alerting, Alert.CODEC);
    alerts.sinkTo("alerts", Alert::toMessage);
    Stream<Rollup> alertTotals =
        alerts
            .getSideOutput(AlertingStage.CONTRIBUTIONS)
            .combine("alert-totals", Rollup::key, Rollup::plus, COMBINE_DELAY);

    positionTotals
        .union(alertTotals)
        .keyBy(rollup -> rollup.key().region(), KeyType.INT)
        .process("rollups", rollups, Rollup.CODEC)
        .sinkTo("rollups", Rollup::toMessage);
  }
}
