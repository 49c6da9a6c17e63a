package dev.ebb.cli.connect;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.connectors.http.HttpSinkFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ebb connect http}. */
@Command(
    name = "http",
    description = "Post each record of an output topic to a URL, with an idempotency key.")
final class HttpSinkCommand implements Callable<Integer> {
  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Identifies the sink, which keeps its offsets if the endpoint changes.")
  private String name = "";

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description = "Where the records go. Give one with a secret as the property 'url'.")
  private @Nullable String endpoint;

  @Option(
      names = "--properties",
      paramLabel = "FILE",
      description = "Any of url, header.NAME, timeout.ms and ca.file.")
  private @Nullable Path propertiesFile;

  @Mixin private SinkOptions sink = new SinkOptions();
  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, String> properties = PropertiesFile.readProperties(propertiesFile);
    Map<String, Bytes> files =
        PropertiesFile.takeFiles(properties, List.of(HttpSinkFactory.AUTHORITY_PROPERTY));
    if ((endpoint != null) == properties.containsKey(HttpSinkFactory.URL_PROPERTY)) {
      throw new ConfigurationException(
          "give either --endpoint, or the property 'url' in --properties");
    }
    if (endpoint != null) {
      properties.put(HttpSinkFactory.URL_PROPERTY, endpoint);
    }
    return sink.runSink(
        HttpSinkFactory.TYPE,
        HttpSinkFactory.TYPE + ":" + name,
        properties,
        files,
        urlOption::createClient);
  }
}
