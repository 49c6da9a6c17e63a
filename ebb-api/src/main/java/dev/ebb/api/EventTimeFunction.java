package dev.ebb.api;

import java.util.List;

/** The function of a built-in stage in event time. */
interface EventTimeFunction<K, I, O> extends KeyedProcessFunction<K, I, O>, Stage.TimingProvider {
  @Override
  default boolean usesEventTime() {
    return true;
  }

  @Override
  default boolean rejectsByRecordTime() {
    return !(this instanceof Stage.WindowProvider);
  }

  /** Returns the side outputs of late records, each of which needs a reader. */
  List<OutputTag<?>> listLateTags();
}
