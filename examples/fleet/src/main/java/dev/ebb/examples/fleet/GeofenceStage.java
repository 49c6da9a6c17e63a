package dev.ebb.examples.fleet;

import static dev.ebb.examples.fleet.event.GeofencedPosition.NO_FENCE;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.StatePrefetcher;
import dev.ebb.api.state.ValueState;
import dev.ebb.examples.fleet.event.Enriched;
import dev.ebb.examples.fleet.event.EnrichedPosition;
import dev.ebb.examples.fleet.event.Geofenced;
import dev.ebb.examples.fleet.event.GeofencedPosition;
import dev.ebb.examples.fleet.event.LegUpdate;
import dev.ebb.examples.fleet.geo.Fence;
import dev.ebb.examples.fleet.geo.FenceIndex;
import dev.ebb.examples.fleet.geo.FencePrefetcher;
import dev.ebb.examples.fleet.telemetry.Telemetry.Position;

/** Keyed by truck: detects fence crossings and speeding. */
final class GeofenceStage implements KeyedProcessFunction<Integer, Enriched, Geofenced> {
  private static final ValueState.Descriptor<Integer> FENCE_ID =
      new ValueState.Descriptor<>("fence", Codecs.INT, NO_FENCE);

  private final Work work;

  private final FenceIndex fences;
  private final FencePrefetcher fencePrefetcher;

  GeofenceStage(FenceIndex fences, Work work) {
    this.work = work;
    this.fences = fences;
    fencePrefetcher = new FencePrefetcher(fences);
  }

  @Override
  public void process(Enriched event, KeyedContext<Integer, Geofenced> context) {
    context.emit(
        switch (event) {
          case EnrichedPosition enriched -> applyFences(enriched, context.getState(FENCE_ID));
          case LegUpdate update -> update;
        });
  }

  /** The engine prefetches state by itself, but knows nothing of the fences. */
  @Override
  public void prefetchState(Enriched event, StatePrefetcher prefetcher) {
    if (event instanceof EnrichedPosition enriched) {
      fencePrefetcher.addPosition(enriched.position().lat(), enriched.position().lon());
    }
  }

  private GeofencedPosition applyFences(EnrichedPosition enriched, ValueState<Integer> state) {
    int previousId = state.get();
    work.runRounds();

    Position position = enriched.position();
    fencePrefetcher.loadAddedPositions();
    Fence fence = fences.findFence(position.lat(), position.lon());
    int limitKmh =
        Math.min(
            enriched.assignment().limitKmh(), fence == null ? Integer.MAX_VALUE : fence.limitKmh());
    boolean isSpeeding = position.speed() > 10L * limitKmh;

    int id = fence == null ? NO_FENCE : fence.id();
    if (id == previousId) {
      return new GeofencedPosition(enriched, NO_FENCE, NO_FENCE, isSpeeding);
    }
    state.set(id);
    return new GeofencedPosition(enriched, previousId, id, isSpeeding);
  }
}
