package dev.ebb.process;

import dev.ebb.api.Format;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.codec.Codecs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Copies lines. Each call creates the file {@code started-PID}, and waits for {@code released}. */
public final class BlockingPipeline implements PipelineDefinition {
  @Override
  public String getName() {
    return "blocking";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    pipeline
        .readFrom("lines")
        .map("parse", Format.TEXT::readValue, Codecs.STRING)
        .map("block", BlockingPipeline::waitUntilReleased, Codecs.STRING)
        .sinkTo("copies", Format.TEXT::toMessage);
  }

  private static String waitUntilReleased(String line) {
    try {
      Files.writeString(Path.of("started-" + ProcessHandle.current().pid()), line);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    while (!Files.exists(Path.of("released"))) {
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
    return line;
  }
}
