package dev.ebb.examples.fleet.event;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;

/** The output of the enrich stage. */
public sealed interface Enriched permits EnrichedPosition, LegUpdate {
  Codec<Enriched> CODEC = Codecs.ofSealed(Enriched.class);
}
