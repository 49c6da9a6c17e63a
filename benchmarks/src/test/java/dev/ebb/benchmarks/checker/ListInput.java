package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.Fence;
import dev.ebb.benchmarks.workload.Input;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** An input that is held in memory. */
record ListInput(List<Fence> fences, List<Event> events) implements Input {
  @Override
  public List<Fence> getFences() {
    return fences;
  }

  @Override
  public IntStream getTruckIds() {
    return events.stream().mapToInt(Event::truck).distinct();
  }

  @Override
  public void replayTruck(int truck, Consumer<Event> sink) {
    events.stream().filter(event -> event.truck() == truck).forEach(sink);
  }
}
