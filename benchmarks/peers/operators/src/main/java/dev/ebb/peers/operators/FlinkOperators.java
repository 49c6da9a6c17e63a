package dev.ebb.peers.operators;

import static java.time.Duration.ofMillis;

import dev.ebb.api.Windows;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.eventtime.BoundedOutOfOrdernessWatermarks;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.ProcessJoinFunction;
import org.apache.flink.streaming.api.functions.windowing.WindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;

/**
 * Flink's DataStream operators, and its SQL for what those lack, in a cluster within this process.
 */
final class FlinkOperators implements Operators {
  private static final int MAX_OUTPUT_COUNT = 10_000_000;

  /**
   * Advances with each event, and not periodically, so that the same events are late in each run.
   */
  private static final class EagerWatermarks extends BoundedOutOfOrdernessWatermarks<Event> {
    EagerWatermarks() {
      super(ofMillis(MAX_DISORDER_MS));
    }

    @Override
    public void onEvent(Event event, long timeMs, WatermarkOutput output) {
      super.onEvent(event, timeMs, output);
      onPeriodicEmit(output);
    }
  }

  private static final class PairFormatter extends ProcessJoinFunction<Event, Event, String> {
    @Override
    public void processElement(Event left, Event right, Context context, Collector<String> output) {
      output.collect(left.id() + "/" + right.id());
    }
  }

  private static final class WindowSum
      implements WindowFunction<Event, String, Integer, TimeWindow> {
    @Override
    public void apply(
        Integer key, TimeWindow window, Iterable<Event> events, Collector<String> output) {
      long sum = 0;
      for (Event event : events) {
        sum += event.id();
      }
      output.collect("%d %d %d %d".formatted(key, window.getStart(), window.getEnd(), sum));
    }
  }

  @Override
  public List<String> joinIntervals(List<Event> events, long lowerMs, long upperMs, boolean isOuter)
      throws Exception {
    if (isOuter) {
      return runQuery(
          events,
          """
          SELECT l.id, r.id FROM lefts l LEFT JOIN rights r ON l.`key` = r.`key`
          AND r.rowtime BETWEEN l.rowtime + %s AND l.rowtime + %s
          """
              .formatted(formatInterval(lowerMs), formatInterval(upperMs)));
    }
    DataStream<Event> input = readEvents(events);
    return input
        .filter(Event::isLeft)
        .keyBy(Event::key, Types.INT)
        .intervalJoin(input.filter(event -> !event.isLeft()).keyBy(Event::key, Types.INT))
        .between(ofMillis(lowerMs), ofMillis(upperMs))
        .process(new PairFormatter())
        .executeAndCollect(MAX_OUTPUT_COUNT);
  }

  @Override
  public List<String> joinVersions(List<Event> events, boolean isOuter) throws Exception {
    return runQuery(
        events,
        """
        SELECT l.id, v.timeMs FROM lefts l %s JOIN versions FOR SYSTEM_TIME AS OF l.rowtime v
        ON l.`key` = v.`key`
        """
            .formatted(isOuter ? "LEFT" : "INNER"));
  }

  @Override
  public List<String> sumWindows(List<Event> events, Windows windows, long latenessMs)
      throws Exception {
    var late = new OutputTag<>("late", TypeInformation.of(Event.class));
    var keyed = readEvents(events).keyBy(Event::key, Types.INT);
    var windowed =
        switch (windows) {
          case Windows.Sliding(long sizeMs, long slideMs) ->
              keyed.window(SlidingEventTimeWindows.of(ofMillis(sizeMs), ofMillis(slideMs)));
          case Windows.Sessions(long gapMs) ->
              keyed.window(EventTimeSessionWindows.withGap(ofMillis(gapMs)));
        };
    var sums =
        windowed
            .allowedLateness(ofMillis(latenessMs))
            .sideOutputLateData(late)
            .apply(new WindowSum());
    return sums.union(sums.getSideOutput(late).map(event -> "late " + event.id(), Types.STRING))
        .executeAndCollect(MAX_OUTPUT_COUNT);
  }

  @Override
  public List<String> deduplicate(List<Event> events, boolean usesEventTime) throws Exception {
    return runQuery(
        events,
        """
        SELECT id FROM (SELECT *,
          ROW_NUMBER() OVER (PARTITION BY `key`, timeMs ORDER BY PROCTIME()) AS number FROM events)
        WHERE number = 1
        """);
  }

  private static String formatInterval(long durationMs) {
    return "INTERVAL '%.3f' SECOND".formatted(durationMs / 1000.0);
  }

  private static DataStream<Event> readEvents(List<Event> events) {
    return StreamExecutionEnvironment.createLocalEnvironment(1)
        .fromData(events)
        .assignTimestampsAndWatermarks(
            WatermarkStrategy.<Event>forGenerator(_ -> new EagerWatermarks())
                .withTimestampAssigner((event, _) -> event.timeMs()));
  }

  private static List<String> runQuery(List<Event> events, String query) throws Exception {
    DataStream<Event> input = readEvents(events);
    var tables = StreamTableEnvironment.create(input.getExecutionEnvironment());
    tables.createTemporaryView(
        "events",
        input,
        Schema.newBuilder()
            .columnByMetadata("rowtime", "TIMESTAMP_LTZ(3)")
            .watermark("rowtime", "SOURCE_WATERMARK()")
            .build());
    tables.executeSql("CREATE TEMPORARY VIEW lefts AS SELECT * FROM events WHERE isLeft");
    tables.executeSql("CREATE TEMPORARY VIEW rights AS SELECT * FROM events WHERE NOT isLeft");
    tables.executeSql(
        """
        CREATE TEMPORARY VIEW versions AS SELECT `key`, timeMs, rowtime FROM (SELECT *,
          ROW_NUMBER() OVER (PARTITION BY `key` ORDER BY rowtime DESC) AS number FROM rights)
        WHERE number = 1
        """);
    var lines = new ArrayList<String>();
    for (var row :
        tables.toDataStream(tables.sqlQuery(query)).executeAndCollect(MAX_OUTPUT_COUNT)) {
      lines.add(row.getField(0) + (row.getArity() == 1 ? "" : "/" + row.getField(1)));
    }
    return lines;
  }
}
