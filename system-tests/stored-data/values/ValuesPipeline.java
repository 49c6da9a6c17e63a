import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.json.Json;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Passes events through state and a handoff, and describes what arrives. */
public final class ValuesPipeline implements PipelineDefinition {
  record Event(String key, OffsetDateTime time, Map<String, Object> details) {}

  record Visits(long[] count, List<String> keys) {}

  private static final Format<Event> EVENT = Json.createFormat(Event.class);
  private static final ValueState.Descriptor<Long> COUNT =
      new ValueState.Descriptor<>("count", Codecs.LONG, 0L);
  private static final ValueState.Descriptor<Visits> VISITS =
      new ValueState.Descriptor<>(
          "visits", Codecs.ofRecord(Visits.class), new Visits(new long[1], new ArrayList<>()));

  @Override
  public String getName() {
    return "values";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    pipeline
        .readFrom("events")
        .map("parse", EVENT::readValue, EVENT)
        .keyBy(Event::key, KeyType.STRING)
        .process("count", ValuesPipeline::addCount, EVENT)
        .keyBy(event -> event.time().getMonthValue(), KeyType.INT)
        .map("describe", ValuesPipeline::describeEvent, Codecs.STRING)
        .sinkTo("descriptions", Format.TEXT::toMessage);
    pipeline
        .readFrom("visitors")
        .map("decode", Format.TEXT::readValue, Format.TEXT)
        .keyBy(key -> key, KeyType.STRING)
        .process("visit", ValuesPipeline::countVisit, Codecs.STRING)
        .sinkTo("visits", Format.TEXT::toMessage);
  }

  private static void addCount(Event event, KeyedContext<String, Event> context) {
    ValueState<Long> count = context.getState(COUNT);
    count.set(count.get() + 1);
    var details = new HashMap<>(event.details());
    details.put("count", count.get());
    context.emit(new Event(event.key(), event.time(), details));
  }

  private static String describeEvent(Event event) {
    Object count = event.details().get("count");
    return "%x %s %s %s:%s"
        .formatted(
            (int) event.key().charAt(0),
            event.time(),
            event.details().get("amount"),
            count.getClass().getSimpleName(),
            count);
  }

  private static void countVisit(String key, KeyedContext<String, String> context) {
    ValueState<Visits> state = context.getState(VISITS);
    Visits visits = state.get();
    visits.count()[0]++;
    visits.keys().add(key);
    state.set(visits);
    context.emit(visits.count()[0] + " " + visits.keys());
  }
}
