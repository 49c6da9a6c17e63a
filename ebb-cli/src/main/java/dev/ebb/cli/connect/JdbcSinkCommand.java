package dev.ebb.cli.connect;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.connectors.jdbc.JdbcSinkFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ebb connect jdbc}. */
@Command(
    name = "jdbc",
    description = "Upsert an output topic's JSON values into a PostgreSQL table, exactly once.")
final class JdbcSinkCommand implements Callable<Integer> {
  private static final List<String> FILE_PROPERTIES = List.of("sslrootcert", "sslcert", "sslkey");

  @Option(
      names = "--jdbc-url",
      required = true,
      paramLabel = "URL",
      description = "As jdbc:postgresql://host:5432/database.")
  private String url = "";

  @Option(
      names = "--table",
      required = true,
      paramLabel = "TABLE",
      description = "The table, which must exist, as SQL names it.")
  private String table = "";

  @Option(
      names = "--properties",
      paramLabel = "FILE",
      description = "Properties for the driver, such as user and password.")
  private @Nullable Path propertiesFile;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Tells this sink from the topic's other JDBC sinks. Default: the table.")
  private @Nullable String name;

  @Mixin private SinkOptions sink = new SinkOptions();
  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, String> properties = PropertiesFile.readProperties(propertiesFile);
    Map<String, Bytes> files = PropertiesFile.takeFiles(properties, FILE_PROPERTIES);
    properties.put(JdbcSinkFactory.URL_PROPERTY, url);
    properties.put(JdbcSinkFactory.TABLE_PROPERTY, table);
    String target = JdbcSinkFactory.TYPE + ":" + Objects.requireNonNullElse(name, table);
    return sink.runSink(JdbcSinkFactory.TYPE, target, properties, files, urlOption::createClient);
  }
}
