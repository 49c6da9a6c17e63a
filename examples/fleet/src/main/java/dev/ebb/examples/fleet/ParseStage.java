package dev.ebb.examples.fleet;

import dev.ebb.api.Context;
import dev.ebb.api.FlatMapFunction;
import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.examples.fleet.telemetry.Telemetry;
import dev.ebb.examples.fleet.telemetry.TelemetryJson;
import java.util.Objects;

/** Parses JSON, and diverts invalid records with their cause. */
final class ParseStage implements FlatMapFunction<Message, Telemetry> {
  static final OutputTag<Message> REJECTS = new OutputTag<>("rejects", Message.CODEC);

  private final Work work;

  ParseStage(Work work) {
    this.work = work;
  }

  @Override
  public void process(Message message, Context<Telemetry> context) {
    try {
      Telemetry telemetry = TelemetryJson.FORMAT.readValue(message).toTelemetry();
      if (telemetry instanceof Telemetry.Position) {
        work.runRounds();
      }
      context.emit(telemetry);
    } catch (DecodingException e) {
      context.emit(REJECTS, message.withHeader("error", Objects.requireNonNull(e.getMessage())));
    }
  }
}
