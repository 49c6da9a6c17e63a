package dev.ebb.cli.topic;

import static dev.ebb.cli.client.RetryingClient.encodeText;

import dev.ebb.admin.http.Json;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;

/** {@code ebb state}. */
@Command(
    name = "state",
    description = "Inspect the pipeline's state.",
    subcommands = StateCommand.Get.class)
public final class StateCommand {
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  @Command(name = "get", description = "Print one key's value, list and map states as JSON.")
  static final class Get implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "STAGE", description = "A keyed stage.")
    private String stage = "";

    @Parameters(index = "1", paramLabel = "KEY", description = "A string or a number.")
    private String key = "";

    @Mixin private UrlOption urlOption = new UrlOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
      // The JVM replaces each byte of an argument that the locale's encoding lacks.
      if (key.indexOf(REPLACEMENT_CHARACTER) >= 0
          && !"UTF-8".equals(System.getProperty("native.encoding"))) {
        throw new ConfigurationException(
            "KEY has characters that the locale's encoding lacks; set LC_ALL=C.UTF-8");
      }
      try (AdminClient client = urlOption.createClient()) {
        String json =
            client.getJsonText("/state?stage=" + encodeText(stage) + "&key=" + encodeText(key));
        System.out.writeBytes((indentJson(json) + "\n").getBytes(StandardCharsets.UTF_8));
      }
      return 0;
    }
  }

  /** Copies the text of each number, which a tree would round. */
  static String indentJson(String json) {
    var text = new StringWriter();
    try (JsonParser parser = Json.MAPPER.createParser(json);
        JsonGenerator generator =
            Json.MAPPER.writerWithDefaultPrettyPrinter().createGenerator(text)) {
      while (parser.nextToken() != null) {
        if (parser.currentToken().isNumeric()) {
          generator.writeNumber(parser.getString());
        } else {
          generator.copyCurrentEvent(parser);
        }
      }
    }
    return text.toString();
  }
}
