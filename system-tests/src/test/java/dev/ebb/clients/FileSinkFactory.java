package dev.ebb.clients;

import dev.ebb.api.sink.Sink;
import dev.ebb.api.sink.SinkContext;
import dev.ebb.api.sink.SinkFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A plugin that appends each record's position to a file. */
public final class FileSinkFactory implements SinkFactory {
  @Override
  public String getType() {
    return "file";
  }

  @Override
  public Sink createSink(SinkContext context) {
    Path file = Path.of(context.getRequired("path"));
    return _ ->
        batches ->
            Files.writeString(
                file,
                batches.getFirst().partition() + ":" + batches.getFirst().getOffset(0) + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
  }
}
