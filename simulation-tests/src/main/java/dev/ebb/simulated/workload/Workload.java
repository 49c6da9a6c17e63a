package dev.ebb.simulated.workload;

import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;

/** A pipeline over {@link Event}s, and the checks of its outputs. An instance serves one run. */
public interface Workload {
  /** Adds the stages that follow {@code events}. */
  void defineStages(Stream<Event> events);

  /** Checks a record when it is first fetched. A partition's records arrive in order. */
  void verifyOutput(String topic, Message message);

  /** Returns whether all outputs have arrived, given the number of events sent for each key. */
  boolean isComplete(int[] sentCounts);

  /** Returns the stages, after a source that decodes the events. */
  default Pipeline createPipeline() {
    var pipeline = new Pipeline();
    defineStages(readEvents(pipeline));
    return pipeline;
  }

  /** Returns the pipeline that a deploy of {@code version} rolls out. */
  default Pipeline createVersion(int version) {
    return createPipeline();
  }

  static Stream<Event> readEvents(Pipeline pipeline) {
    return pipeline.readFrom("events").map("parse", Event::fromMessage, Event.CODEC);
  }
}
