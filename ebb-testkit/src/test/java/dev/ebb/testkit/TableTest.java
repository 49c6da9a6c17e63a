package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Table;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TableTest {
  @Test
  void givesEveryTaskTheLatestValues() {
    var random = new SplittableRandom(1);
    var expected = new TreeMap<String, String>();
    try (TestDriver driver = startDriver(new AtomicInteger())) {
      for (int step = 0; step < 100; step++) {
        String key = "key-" + random.nextInt(8);
        String value = random.nextInt(3) == 0 ? null : "value-" + step;
        expected.compute(key, (_, _) -> value);
        driver.sendMessage(
            "updates",
            new Message(Bytes.encodeUtf8(key), value == null ? null : Bytes.encodeUtf8(value)));

        String query = "key-" + random.nextInt(8);
        driver.sendMessage("queries", step % 3, Format.TEXT.toMessage(query));

        assertThat(driver.takeTexts("answers"))
            .containsExactly(expected.get(query) + " " + expected);
      }
    }
  }

  @Test
  void derivesOneViewForAllTasks() {
    var viewCount = new AtomicInteger();
    try (TestDriver driver = startDriver(viewCount)) {
      driver.sendMessage("updates", Format.TEXT.toMessage("key", "value"));
      for (int step = 0; step < 6; step++) {
        driver.sendMessage("queries", step % 3, Format.TEXT.toMessage("key"));
      }

      assertThat(viewCount).hasValue(1);
    }
  }

  @Test
  void refusesATableThatItsReadersChainFeeds() {
    assertThatThrownBy(
            () ->
                TestDriver.startStages(
                    pipeline -> {
                      var input = pipeline.readFrom("in");
                      var table =
                          input
                              .startNewChain()
                              .keyBy(Message::timestampMs, KeyType.LONG)
                              .toTable("table", message -> message, Message.CODEC);
                      input
                          .lookUp(
                              "find",
                              table,
                              (message, _, context) -> context.emit(message),
                              Message.CODEC)
                          .sinkTo("out", message -> message);
                    }))
        .hasMessageContaining("feed each other");
  }

  private static TestDriver startDriver(AtomicInteger viewCount) {
    return TestDriver.configureStages(
            pipeline -> {
              Table<Map<String, String>> values =
                  pipeline
                      .readFrom("updates")
                      .keyBy(message -> message.key().decodeUtf8(), KeyType.STRING)
                      .toTable(
                          "values",
                          message -> message.value() == null ? null : message.value().decodeUtf8(),
                          Codecs.STRING);
              Table<String> listing =
                  values.derive(
                      content -> {
                        viewCount.incrementAndGet();
                        return new TreeMap<>(content).toString();
                      });
              pipeline
                  .readFrom("queries")
                  .lookUp(
                      "find",
                      values,
                      (query, table, context) ->
                          context.emit(String.valueOf(table.get(query.value().decodeUtf8()))),
                      Codecs.STRING)
                  .keyBy(value -> value, KeyType.STRING)
                  .lookUp(
                      "list",
                      listing,
                      (value, text, context) -> context.emit(value + " " + text),
                      Codecs.STRING)
                  .sinkTo("answers", Format.TEXT::toMessage);
            })
        .setShardCount(3)
        .start();
  }
}
