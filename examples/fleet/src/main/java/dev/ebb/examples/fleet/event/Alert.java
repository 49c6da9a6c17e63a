package dev.ebb.examples.fleet.event;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;

/** A record of the {@code alerts} topic. Each depot numbers its alerts from 1. */
public record Alert(long number, Candidate candidate) {
  public static final Codec<Alert> CODEC = Codecs.ofRecord(Alert.class);

  public Message toMessage() {
    Incident incident = candidate.incident();
    var json =
        new JsonObject()
            .put("depot", incident.depot())
            .put("number", number)
            .put("type", candidate.type())
            .put("truck", incident.truck())
            .put("driver", incident.driver())
            .put("seq", incident.seq())
            .put("ts", incident.timestampMs())
            .putHex("digest", incident.digest().value());
    switch (candidate.type()) {
      case FENCE_EXIT, FENCE_ENTER -> json.put("fence", candidate.detail());
      case LOW_SCORE -> json.put("day", incident.getDay()).put("level", candidate.detail());
      case OFF_ROUTE, HARSH_BRAKE, SPEEDING -> {}
    }
    return json.toMessage(incident.depot());
  }
}
