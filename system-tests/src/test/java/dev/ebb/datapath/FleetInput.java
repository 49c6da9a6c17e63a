package dev.ebb.datapath;

import dev.ebb.api.codec.Bytes;
import dev.ebb.benchmarks.generator.EventEncoder;
import dev.ebb.benchmarks.reference.FenceIndex;
import dev.ebb.benchmarks.reference.Rollup;
import dev.ebb.benchmarks.reference.TruckReference;
import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.Truck;
import dev.ebb.benchmarks.workload.Workload;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.topic.ProducerBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;

/** The LZ4 batches that producers send to one partition, and the rollups that they must cause. */
final class FleetInput {
  private static final int RECORDS_PER_BATCH = 170;

  private final EventEncoder encoder = new EventEncoder();
  private final PriorityQueue<Truck> trucks =
      new PriorityQueue<>(Comparator.comparingLong(Truck::getSendMillis));
  private final Map<Integer, TruckReference> referencesByTruck = new HashMap<>();
  private final Map<Rollup.Key, Rollup> expectedRollups;
  private final List<Event> events = new ArrayList<>();
  private int sequence;

  /** Adds the partition's contributions to {@code expectedRollups}. */
  FleetInput(
      Workload workload,
      FenceIndex fences,
      int partition,
      int partitionCount,
      Map<Rollup.Key, Rollup> expectedRollups) {
    this.expectedRollups = expectedRollups;
    workload
        .getTruckIds()
        .filter(
            id ->
                Utils.toPositive(Utils.murmur2(EventEncoder.encodeKey(id))) % partitionCount
                    == partition)
        .forEach(
            id -> {
              referencesByTruck.put(id, new TruckReference(id, fences));
              Truck truck = workload.createTruck(id);
              truck.emitPreload(this::addEvent);
              trucks.add(truck);
            });
  }

  /** Returns what is sent before {@code endMs}. The first call includes the preload. */
  List<Input> takeBatches(long endMs) {
    while (trucks.element().getSendMillis() < endMs) {
      Truck truck = trucks.remove();
      truck.emitNext(this::addEvent);
      trucks.add(truck);
    }
    var batches = new ArrayList<Input>();
    for (int start = 0; start < events.size(); start += RECORDS_PER_BATCH) {
      batches.add(
          createBatch(events.subList(start, Math.min(events.size(), start + RECORDS_PER_BATCH))));
    }
    events.clear();
    return batches;
  }

  private void addEvent(Event event) {
    events.add(event);
    TruckReference reference = referencesByTruck.get(event.truck());
    switch (event) {
      case Event.Assignment assignment -> reference.applyAssignment(assignment);
      case Event.Leg leg -> reference.applyLeg(leg);
      case Event.Position position -> {
        Rollup contribution = reference.applyPosition(position).contribution();
        expectedRollups.merge(contribution.key(), contribution, Rollup::plus);
      }
      case Event.Invalid _ -> {}
    }
  }

  private Input createBatch(List<Event> content) {
    var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(32 << 10), Compression.lz4().build(), TimestampType.CREATE_TIME, 0);
    for (Event event : content) {
      builder.append(0, EventEncoder.encodeKey(event.truck()), encoder.encodeValue(event));
    }
    Bytes payload = Bytes.wrap(Utils.toArray(builder.build().buffer()));
    var batch = new ProducerBatch(1, 0, sequence, content.size(), 0, payload);
    sequence += content.size();
    return new Input.Produced(batch, 0);
  }
}
