package dev.ebb.benchmarks.workload;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Pipeline input that can be replayed for one truck at a time, from any thread. */
public interface Input {
  List<Fence> getFences();

  IntStream getTruckIds();

  /** Passes every event of {@code truck} to {@code sink}, in send order. */
  void replayTruck(int truck, Consumer<Event> sink);
}
