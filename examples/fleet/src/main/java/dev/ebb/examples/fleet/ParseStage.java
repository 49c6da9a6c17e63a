package dev.ebb.examples.fleet;

import dev.ebb.api.Context;
import dev.ebb.api.FlatMapFunction;
import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.examples.fleet.telemetry.InvalidTelemetryException;
import dev.ebb.examples.fleet.telemetry.Telemetry;
import dev.ebb.examples.fleet.telemetry.TelemetryParser;
import java.util.Objects;

/** Parses JSON, and diverts invalid records with their cause. */
final class ParseStage implements FlatMapFunction<Message, Telemetry> {
  static final OutputTag<Message> REJECTS = new OutputTag<>("rejects", Message.CODEC);

  private final TelemetryParser parser = new TelemetryParser();
  private final Work work;

  ParseStage(Work work) {
    this.work = work;
  }

  @Override
  public void process(Message message, Context<Telemetry> context) {
    try {
      Telemetry telemetry = parser.parseTelemetry(message.value());
      if (telemetry instanceof Telemetry.Position) {
        work.runRounds();
      }
      context.emit(telemetry);
    } catch (InvalidTelemetryException e) {
      context.emit(REJECTS, message.withHeader("error", Objects.requireNonNull(e.getMessage())));
    }
  }
}
