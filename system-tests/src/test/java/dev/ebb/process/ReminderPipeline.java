package dev.ebb.process;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import java.time.Duration;

/** Stores a note for 12 s, and emits it after 8, 11 and 14 s. Each timer sets the next. */
public final class ReminderPipeline
    implements PipelineDefinition, KeyedProcessFunction<String, String, String> {
  static final Duration TTL = Duration.ofSeconds(12);
  private static final String EXPIRED = "expired";
  private static final ValueState.Descriptor<String> NOTE =
      new ValueState.Descriptor<>("note", Codecs.STRING, EXPIRED).withTtl(TTL);

  @Override
  public String getName() {
    return "reminder";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    pipeline
        .readFrom("notes")
        .map("parse", Format.TEXT::readValue, Codecs.STRING)
        .keyBy(note -> note, KeyType.STRING)
        .process("remind", this, Codecs.STRING)
        .sinkTo("reminders", Format.TEXT::toMessage);
  }

  @Override
  public void process(String note, KeyedContext<String, String> context) {
    context.getState(NOTE).set(note);
    context.setTimer(context.getTimeMs() + 8000);
  }

  @Override
  public void onTimer(long timeMs, KeyedContext<String, String> context) {
    String note = context.getState(NOTE).get();
    context.emit(note);
    if (!note.equals(EXPIRED)) {
      context.setTimer(timeMs + 3000);
    }
  }
}
