package dev.ebb.examples.clickstream;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stream;
import dev.ebb.api.Window;
import dev.ebb.api.WindowResult;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.json.Json;
import java.time.Duration;

/** Counts each page's views per minute, and the clicks in each user's sessions. */
public final class ClickstreamPipeline implements PipelineDefinition {
  record Click(String user, String page, long timeMs) {}

  record Count(String key, long startMs, long endMs, long clicks) {}

  static final Format<Click> CLICK = Json.createFormat(Click.class);
  static final Format<Count> COUNT = Json.createFormat(Count.class);

  private static final Duration MAX_DISORDER = Duration.ofSeconds(5);
  private static final OutputTag<Click> LATE = new OutputTag<>("late", CLICK);

  @Override
  public String getName() {
    return "clickstream";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    Duration idleTimeout = Duration.ofSeconds(parameters.getInt("idle-seconds", 60));
    Stream<Click> clicks =
        pipeline
            .readFrom("clicks")
            .map("parse", CLICK::readValue, Codecs.ofRecord(Click.class))
            .trackEventTime("time", Click::timeMs, MAX_DISORDER, idleTimeout);
    countClicks(
        "sessions",
        clicks.keyBy(Click::user, KeyType.STRING),
        Windows.session(Duration.ofMinutes(30)));
    countClicks(
        "views",
        clicks.keyBy(Click::page, KeyType.STRING),
        Windows.tumbling(Duration.ofMinutes(1)));
  }

  private static void countClicks(
      String topic, KeyedStream<String, Click> clicks, Windows windows) {
    KeyedStream<String, WindowResult<String, Long>> counts =
        clicks
            .window(windows, Click::timeMs)
            .sendLateTo(LATE)
            .aggregate("count-" + topic, _ -> 1L, Long::sum, Codecs.LONG);
    counts.sinkTo(topic, ClickstreamPipeline::formatCount);
    counts.getSideOutput(LATE).sinkTo(topic + "-late", CLICK::toMessage);
  }

  private static Message formatCount(WindowResult<String, Long> result) {
    Window window = result.window();
    return COUNT.toMessage(
        result.key(), new Count(result.key(), window.startMs(), window.endMs(), result.value()));
  }
}
