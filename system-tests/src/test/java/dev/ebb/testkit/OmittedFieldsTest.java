package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.json.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A version with the legacy form counts in a field that its JSON omits. */
class OmittedFieldsTest {
  record Visits(String page, @JsonIgnore int count) {}

  private static final Format<Visits> VISITS = Json.createFormat(Visits.class);
  private static final ValueState.Descriptor<Visits> STATE =
      new ValueState.Descriptor<>("visits", VISITS, new Visits("", 0));

  private final SingleTask task =
      SingleTask.createLegacy(1, List.of(), OmittedFieldsTest::definePipeline);

  @Test
  void keepsFieldInStateAndThroughTheNextDeploy() {
    task.runBlock("home", "home");
    task.runBlock("home");
    task.deployVersion(OmittedFieldsTest::definePipeline);
    task.runBlock("home");

    assertThat(task.getTexts("counts")).containsExactly("1", "2", "3", "4");
  }

  private static void definePipeline(Pipeline pipeline) {
    var visits =
        pipeline
            .readFrom("pages")
            .map("parse", message -> new Visits(Format.TEXT.readValue(message), 1), VISITS);
    visits
        .keyBy(Visits::page, KeyType.STRING)
        .<String>process(
            "count",
            (visit, context) -> {
              var total = new Visits(visit.page, context.getState(STATE).get().count + 1);
              context.getState(STATE).set(total);
              context.emit(Integer.toString(total.count));
            },
            Codecs.STRING)
        .sinkTo("counts", Format.TEXT::toMessage);
  }
}
