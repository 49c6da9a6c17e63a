package dev.ebb.examples.fleet.event;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ebb.api.Format;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.json.Json;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A record of the {@code alerts} topic. Each depot numbers its alerts from 1. */
public record Alert(long number, Candidate candidate) {
  public static final Codec<Alert> CODEC = Codecs.ofRecord(Alert.class);

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Output(
      int depot,
      long number,
      String type,
      int truck,
      int driver,
      long seq,
      long ts,
      String digest,
      @Nullable Long fence,
      @Nullable Long day,
      @Nullable Long level) {}

  private static final Format<Output> FORMAT = Json.createFormat(Output.class);

  public Message toMessage() {
    Incident incident = candidate.incident();
    Candidate.Type type = candidate.type();
    boolean hasFence = type == Candidate.Type.FENCE_EXIT || type == Candidate.Type.FENCE_ENTER;
    boolean hasLevel = type == Candidate.Type.LOW_SCORE;
    return FORMAT.toMessage(
        Integer.toString(incident.depot()),
        new Output(
            incident.depot(),
            number,
            type.name().toLowerCase(Locale.ROOT),
            incident.truck(),
            incident.driver(),
            incident.seq(),
            incident.timestampMs(),
            HexFormat.of().toHexDigits(incident.digest().value()),
            hasFence ? candidate.detail() : null,
            hasLevel ? incident.getDay() : null,
            hasLevel ? candidate.detail() : null));
  }
}
