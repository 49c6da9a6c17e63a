package dev.ebb.benchmarks.generator;

import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Truck;
import dev.ebb.benchmarks.workload.Workload;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Sends the events of a fixed set of trucks through one producer. */
final class TruckSender implements AutoCloseable {
  private final Workload workload;
  private final Producer<byte[], byte[]> producer;
  private final Truck[] trucks;
  private final EventEncoder encoder = new EventEncoder();
  private final Consumer<Event> sink = this::sendEvent;
  private final Callback callback = this::recordOutcome;
  private volatile @Nullable Exception failure;
  private long eventCount;

  // Statistics for other threads, updated once per truck or tick.
  private volatile long publishedEventCount;
  private volatile long untimedEventCount;
  private volatile long maxLagMillis;

  TruckSender(Workload workload, Producer<byte[], byte[]> producer, IntStream truckIds) {
    this.workload = workload;
    this.producer = producer;
    this.trucks = truckIds.mapToObj(workload::createTruck).toArray(Truck[]::new);
  }

  /** Sends the preload as fast as the engine accepts it, and waits for its acknowledgement. */
  void sendPreload() {
    for (Truck truck : trucks) {
      truck.emitPreload(sink);
      publishProgress();
    }
    awaitAcknowledgements();
  }

  /** Sends every event at its scheduled time, or as soon after it as the producer allows. */
  void sendLoad(LoadClock clock) throws InterruptedException {
    var wheel = new TimingWheel(trucks.length);
    for (int index = 0; index < trucks.length; index++) {
      wheel.schedule(index, trucks[index].getSendMillis());
    }
    for (long millis = 0; millis < workload.getEndMillis(); millis++) {
      clock.sleepUntil(millis);
      if (millis == workload.getWarmUpMillis()) {
        untimedEventCount = eventCount;
      }
      sendDueEvents(wheel, millis);
      if (millis >= workload.getWarmUpMillis()) {
        maxLagMillis = Math.max(maxLagMillis, clock.getMillis() - millis);
      }
      publishProgress();
    }
    awaitAcknowledgements();
  }

  long getEventCount() {
    return publishedEventCount;
  }

  long getTimedEventCount() {
    return publishedEventCount - untimedEventCount;
  }

  long getMaxLagMillis() {
    return maxLagMillis;
  }

  private void sendDueEvents(TimingWheel wheel, long millis) {
    wheel.drainSlot(
        millis,
        index -> {
          Truck truck = trucks[index];
          while (truck.getSendMillis() <= millis) {
            truck.emitNext(sink);
          }
          wheel.schedule(index, truck.getSendMillis());
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the outcome.
  private void sendEvent(Event event) {
    if (!workload.getPipeline().accepts(event)) {
      return;
    }
    throwIfFailed();
    byte[] key = EventEncoder.encodeKey(event.truck());
    producer.send(new ProducerRecord<>(Generator.TOPIC, key, encoder.encodeValue(event)), callback);
    eventCount++;
  }

  private void recordOutcome(@Nullable RecordMetadata metadata, @Nullable Exception exception) {
    if (exception != null && failure == null) {
      failure = exception;
    }
  }

  private void publishProgress() {
    publishedEventCount = eventCount;
  }

  private void awaitAcknowledgements() {
    producer.flush();
    throwIfFailed();
  }

  private void throwIfFailed() {
    Exception cause = failure;
    if (cause != null) {
      throw new KafkaException("a send to '" + Generator.TOPIC + "' failed: " + cause, cause);
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
