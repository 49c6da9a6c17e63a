package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class StateQueryIT {
  /** Stores each key's last line. */
  public static final class LastLines implements PipelineDefinition {
    private static final ValueState.Descriptor<String> LAST =
        new ValueState.Descriptor<>("last", Codecs.STRING, "");

    @Override
    public String getName() {
      return "last-lines";
    }

    @Override
    public void define(Pipeline pipeline, Parameters parameters) {
      pipeline
          .readFrom("lines")
          .map("parse", Format.TEXT::readValue, Codecs.STRING)
          .keyBy(line -> line.substring(0, line.indexOf(' ')), KeyType.STRING)
          .<String>process(
              "store", (line, context) -> context.getState(LAST).set(line), Codecs.STRING)
          .sinkTo("unused", Format.TEXT::toMessage);
    }
  }

  @Test
  void readsAcknowledgedStateOfKeysOnAllWorkers(@TempDir Path directory) throws Exception {
    var ebb = new EbbProcesses(directory);
    try {
      ebb.startCluster(
          0,
          "--pipeline=last-lines",
          "--jar=" + ebb.writePipelineJar(LastLines.class),
          "--shards=8");
      ebb.sendKeyedLines(20, "word");
      List<String> keys = IntStream.rangeClosed(0, 20).mapToObj(index -> "key-" + index).toList();

      JsonNode states = postKeys(ebb, keys);
      assertThat(states.propertyNames()).containsExactlyElementsOf(keys);
      for (String key : keys.subList(0, 20)) {
        assertThat(states.get(key).get("last").asString()).isEqualTo(key + " word");
      }
      assertThat(states.get("key-20").get("last").isNull()).isTrue();
      assertThat(postKeys(ebb, IntStream.range(0, 1001).boxed().toList()).toString())
          .contains("at most 1000");
    } finally {
      ebb.stopProcesses();
    }
  }

  private static JsonNode postKeys(EbbProcesses ebb, List<?> keys) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(ebb.getUrlOption().substring("--url=".length()) + "/state?stage=store"))
            .header("Content-Type", "application/json")
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    JsonMapper.shared().writeValueAsString(Map.of("keys", keys))))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return JsonMapper.shared()
          .readTree(client.send(request, HttpResponse.BodyHandlers.ofString()).body());
    }
  }
}
