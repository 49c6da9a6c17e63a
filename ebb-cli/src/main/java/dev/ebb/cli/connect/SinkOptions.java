package dev.ebb.cli.connect;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of every command that starts a sink. */
final class SinkOptions {
  @Parameters(paramLabel = "TOPIC", description = "An output topic.")
  private String topic = "";

  @Option(
      names = "--allow-duplicates",
      description =
          "Start although another cluster's sink may have copied the same records, as before a"
              + " restore.")
  private boolean allowsDuplicates;

  @Option(
      names = "--skip",
      split = ",",
      paramLabel = "ID",
      description = "Skip these records, as 3:17, if the target rejects them.")
  private List<String> skippedIds = new ArrayList<>();

  @Mixin private ConnectorOptions connector = new ConnectorOptions();

  int runSink(
      String type,
      String target,
      Map<String, String> properties,
      Map<String, Bytes> files,
      Supplier<AdminClient> clients)
      throws IOException, InterruptedException {
    checkRecordIds(skippedIds);
    var options =
        new ConnectorDefinition.Options(
            connector.allowsLoss(), allowsDuplicates, /* startTimeMs= */ null, skippedIds);
    return connector.runConnector(
        new ConnectorRequest(
            topic + "-to-" + target, type, topic, target, options, properties, files),
        clients);
  }

  static void checkRecordIds(List<String> recordIds) {
    if (!recordIds.stream().allMatch(id -> id.matches("\\d+:\\d+"))) {
      throw new ConfigurationException(
          "a record to skip is given as PARTITION:OFFSET, not as in " + recordIds);
    }
  }
}
