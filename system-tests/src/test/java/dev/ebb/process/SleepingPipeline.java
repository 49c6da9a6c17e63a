package dev.ebb.process;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Passes on lines of the form {@code KEY SLEEP_MS}, for which its second chain sleeps. */
public final class SleepingPipeline implements PipelineDefinition {
  @Override
  public String getName() {
    return "sleeping";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    pipeline
        .readFrom("lines")
        .map("parse", Format.TEXT::readValue, Codecs.STRING)
        .keyBy(line -> line, KeyType.STRING)
        .process("forward", (line, context) -> context.emit(line), Codecs.STRING)
        .keyBy(_ -> 0, KeyType.INT)
        .process("sleep", SleepingPipeline::emitAfterSleep, Codecs.STRING)
        .sinkTo("outputs", Format.TEXT::toMessage);
  }

  private static void emitAfterSleep(String line, KeyedContext<Integer, String> context) {
    long sleepMs = Long.parseLong(line.substring(line.indexOf(' ') + 1));
    LockSupport.parkNanos(Duration.ofMillis(sleepMs).toNanos());
    context.emit(line);
  }
}
