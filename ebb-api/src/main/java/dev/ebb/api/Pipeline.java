package dev.ebb.api;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A directed acyclic graph of stages, from input topics to output topics. */
public final class Pipeline {
  /** The output topic that receives each record for which user code threw an exception. */
  public static final String DEAD_LETTER_TOPIC = "dead-letters";

  private static final String NAME_PATTERN = "[a-zA-Z0-9._-]{1,200}";

  private final List<Stage> stages = new ArrayList<>();

  /** Returns the records that producers write to {@code topic}. */
  public Stream<Message> readFrom(String topic) {
    Stage source = addStage(topic, new Stage.Source(), List.of(), null);
    return new Stream<>(this, List.of(Stage.Input.of(source, null, Message.CODEC)));
  }

  /** Returns the stages in the order of their creation, which is topological. */
  public List<Stage> getStages() {
    return List.copyOf(stages);
  }

  /**
   * Checks the finished graph. A deployment and the test driver call this.
   *
   * @throws InvalidPipelineException at the first mistake
   */
  public void validate() {
    new PipelineValidator(stages).validateStages();
  }

  Stage addStage(
      String name,
      Stage.Operation operation,
      List<Stage.Input> inputs,
      @Nullable KeyType<?> keyType) {
    var stage = new Stage(stages.size(), name, operation, inputs, Stage.eraseType(keyType));
    String kind = stage.isTopic() ? "topic" : "stage";
    if (!name.matches(NAME_PATTERN)) {
      throw new InvalidPipelineException(kind + " name '" + name + "' must match " + NAME_PATTERN);
    }
    if (stage.isTopic() && name.equals(DEAD_LETTER_TOPIC)) {
      throw new InvalidPipelineException("topic name '" + name + "' is reserved");
    }
    if (stages.stream()
        .anyMatch(other -> other.name().equals(name) && other.isTopic() == stage.isTopic())) {
      throw new InvalidPipelineException(
          kind
              + " name '"
              + name
              + "' is used twice"
              + (stage.isTopic()
                  ? "; reuse the stream of one readFrom, or call union before one sinkTo"
                  : ""));
    }
    stages.add(stage);
    return stage;
  }
}
