package dev.ebb.cli.connect;

import dev.ebb.cli.client.UrlOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ebb connect plugin}. */
@Command(
    name = "plugin",
    description = "Pass an output topic to a sink of your own, from a --plugin jar.")
final class PluginSinkCommand implements Callable<Integer> {
  @Option(
      names = "--type",
      required = true,
      paramLabel = "TYPE",
      description = "The type of its SinkFactory.")
  private String type = "";

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Tells this sink from the topic's others of its type.")
  private String name = "";

  @Option(names = "--properties", paramLabel = "FILE", description = "The sink's properties.")
  private @Nullable Path propertiesFile;

  @Mixin private SinkOptions sink = new SinkOptions();
  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    return sink.runSink(
        type,
        type + ":" + name,
        PropertiesFile.readProperties(propertiesFile),
        Map.of(),
        urlOption::createClient);
  }
}
