package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.deploy.PipelineSource;
import dev.ebb.process.PipelineJars;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The result of a deploy that replaces the JSON class or the format of a value. */
class FormatReplacementIT {
  private static final String SOURCE =
      """
      import com.fasterxml.jackson.annotation.*;
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import dev.ebb.json.Json;

      public class Formats implements PipelineDefinition {
        sealed interface Event {}
        record Order(String account, String amount) implements Event {}
        record Copy(String amount, String account) {}
        record Aliased(String account, @JsonAlias("amount") Object price) {}
        record Payment(String account, long cents) {}
        record Extended(String account, String amount, long cents) {}
        static class Bean { public long sum; }
        interface Next { record Order(String account, long cents) {} }

        public String getName() { return "formats"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          Format<?> format = switch (parameters.getString("format").orElseThrow()) {
            case "Order" -> Json.createFormat(Order.class);
            case "Next.Order" -> Json.createFormat(Next.Order.class);
            case "Copy" -> Json.createFormat(Copy.class);
            case "Aliased" -> Json.createFormat(Aliased.class);
            case "Payment" -> Json.createFormat(Payment.class);
            case "Extended" -> Json.createFormat(Extended.class);
            case "Bean" -> Json.createFormat(Bean.class);
            case "Event" -> Json.createUnionFormat(Event.class, "type", Order.class);
            case "text" -> Format.TEXT;
            case "bytes" -> Format.BYTES;
            default -> Format.<byte[]>of(bytes -> bytes, bytes -> bytes);
          };
          addStages(pipeline.readFrom("in"), parameters.getString("use").orElseThrow(), format);
        }

        static <T> void addStages(Stream<Message> input, String use, Codec<T> codec) {
          if (use.equals("state")) {
            var list = new ListState.Descriptor<>("list", codec);
            input.keyBy(_ -> 0, KeyType.INT).process("store", (_, context) -> context.getState(list).clear(), Codecs.INT);
          } else {
            input.map("parse", _ -> (T) null, codec).startNewChain().map("format", Object::toString, Codecs.STRING)
                .sinkTo("out", Format.TEXT::toMessage);
          }
        }
      }
      """;

  @TempDir private static Path directory;

  @BeforeAll
  static void buildJar() throws IOException {
    PipelineJars.buildJar(directory.resolve("formats"), "Formats", SOURCE);
  }

  @ParameterizedTest
  @CsvSource({
    "Order, Payment, refused, refused",
    "Order, Bean, refused, refused",
    "Order, Extended, refused, ok",
    "Extended, Order, refused, ok",
    "Order, Copy, ok, ok",
    "Order, Aliased, ok, ok",
    "Aliased, Order, loss, loss",
    "Event, Order, loss, loss",
    "Event, Payment, refused, refused",
    "Order, Next.Order, loss, loss",
    "Order, text, refused, refused",
    "text, Order, refused, refused",
    "bytes, text, refused, refused",
    "text, text, ok, ok",
    "Order, custom, refused, refused",
    "custom, Order, refused, refused",
    "custom, custom, ok, ok",
    "Order, Event, ok, ok"
  })
  void checksReplacement(String before, String after, String handoffResult, String stateResult)
      throws IOException {
    assertThat(deployChange("handoff", before, after)).as("handoff").isEqualTo(handoffResult);
    assertThat(deployChange("state", before, after)).as("state").isEqualTo(stateResult);
  }

  private static String deployChange(String use, String before, String after) throws IOException {
    try (var task = new DeployedTask(directory, createSource(use, before))) {
      return task.deployVersion(createSource(use, after));
    }
  }

  private static PipelineSource createSource(String use, String format) {
    return new PipelineSource(
        directory.resolve("formats.jar"), "formats", Map.of("use", use, "format", format), true);
  }
}
