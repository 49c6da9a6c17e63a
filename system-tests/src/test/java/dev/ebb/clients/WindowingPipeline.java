package dev.ebb.clients;

import dev.ebb.api.Context;
import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stream;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import java.util.List;

/** Counts event times per second. Each test case has its own two inputs, and its own outputs. */
public final class WindowingPipeline implements PipelineDefinition {
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

  private static final OutputTag<Long> LATE = new OutputTag<>("late", Codecs.LONG);

  @Override
  public String getName() {
    return "windowing";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    for (String name : List.of("backlog", "outage", "future", "past")) {
      var counts =
          readTimes(pipeline, name + "-a")
              .union(readTimes(pipeline, name + "-b"))
              .keyBy(_ -> 0, KeyType.INT)
              .window(Windows.tumbling(Duration.ofSeconds(1)), time -> time)
              .sendLateTo(LATE)
              .aggregate("count-" + name, _ -> 1L, Long::sum, Codecs.LONG);
      counts.sinkTo(name + "-counts", result -> Format.TEXT.toMessage(result.value().toString()));
      counts
          .getSideOutput(LATE)
          .sinkTo(name + "-late", time -> Format.TEXT.toMessage(time.toString()));
    }
  }

  private static void parseTime(Message message, Context<Long> context) {
    context.incrementCounter("parsed", 1);
    context.emit(Long.valueOf(Format.TEXT.readValue(message)));
  }

  private static Stream<Long> readTimes(Pipeline pipeline, String topic) {
    return pipeline
        .readFrom(topic)
        .flatMap("parse-" + topic, WindowingPipeline::parseTime, Codecs.LONG)
        .trackEventTime("time-" + topic, time -> time, Duration.ZERO, IDLE_TIMEOUT);
  }
}
