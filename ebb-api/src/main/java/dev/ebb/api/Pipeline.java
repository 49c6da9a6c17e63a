package dev.ebb.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A directed acyclic graph of stages, from input topics to output topics. */
public final class Pipeline {
  /** The output topic that receives each record for which user code threw an exception. */
  public static final String DEAD_LETTER_TOPIC = "dead-letters";

  private static final String NAME_PATTERN = "[a-zA-Z0-9._-]{1,200}";

  private final List<Stage> stages = new ArrayList<>();
  private final Set<String> stagesWithDeadLetters = new TreeSet<>();
  private boolean stopsOnException;

  /** Returns the records that producers write to {@code topic}. */
  public Stream<Message> readFrom(String topic) {
    Stage source = addStage(topic, new Stage.Source(), List.of(), null);
    return new Stream<>(this, List.of(Stage.Input.of(source, null, Message.CODEC)));
  }

  /**
   * Makes an exception or a stack overflow stop its task, instead of writing a dead letter. Use it
   * if later records must not overtake a failed one, as with changes of a row. The task waits for a
   * deploy, or for {@code ebb skip}. Late records and failed outside calls remain dead letters.
   */
  public void stopOnException() {
    stopsOnException = true;
  }

  /** Exempts one stage, such as a parser, from {@link #stopOnException}. */
  public void allowDeadLetters(String stageName) {
    stagesWithDeadLetters.add(stageName);
  }

  /** Returns the stages in the order of their creation, which is topological. */
  public List<Stage> getStages() {
    return stages.stream()
        .map(
            stage ->
                new Stage(
                    stage.index(),
                    stage.name(),
                    stage.operation(),
                    stage.inputs(),
                    stage.keyType(),
                    stopsOnException
                        && (stage.isTopic() || !stagesWithDeadLetters.contains(stage.name()))))
        .toList();
  }

  /**
   * Checks the finished graph. A deployment and the test driver call this.
   *
   * @throws InvalidPipelineException at the first mistake
   */
  public void validate() {
    new PipelineValidator(stages).validateStages();
    for (String name : stagesWithDeadLetters) {
      if (stages.stream().noneMatch(stage -> !stage.isTopic() && stage.name().equals(name))) {
        throw new InvalidPipelineException("allowDeadLetters names no stage: '" + name + "'");
      }
    }
  }

  Stage addStage(
      String name,
      Stage.Operation operation,
      List<Stage.Input> inputs,
      @Nullable KeyType<?> keyType) {
    var stage = new Stage(stages.size(), name, operation, inputs, Stage.eraseType(keyType), false);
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
