package dev.ebb.benchmarks.generator;

import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.utils.Utils;

/** Sends one slice of a workload's trucks, with one thread per producer. */
public final class Generator implements AutoCloseable {
  /** Identifies one of {@code count} generators that share a workload. */
  public record Slice(int index, int count) {
    public static final Slice ALL = new Slice(0, 1);

    public Slice {
      if (index < 0 || index >= count) {
        throw new IllegalArgumentException(
            "generator index %d is outside 0 to %d".formatted(index, count - 1));
      }
    }
  }

  private interface SenderAction {
    void apply(TruckSender sender) throws InterruptedException;
  }

  static final String TOPIC = "telemetry";
  private static final int BUCKETS_PER_GROUP = 1_024;

  private final List<TruckSender> senders = new ArrayList<>();
  private final long endMillis;
  private final int partitionCount;
  private final boolean usesAllPartitions;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("generator-", 0).daemon().factory());

  /**
   * Takes ownership of {@code producers}. Generators of one workload may differ in their number.
   *
   * @param usesAllPartitions whether each producer writes to every partition, or to as few as
   *     possible
   */
  public Generator(
      Workload workload,
      Slice slice,
      List<? extends Producer<byte[], byte[]>> producers,
      boolean usesAllPartitions) {
    this(workload, producers.getFirst(), usesAllPartitions);
    int totalProducerCount = slice.count() * producers.size();
    for (int i = 0; i < producers.size(); i++) {
      int producerIndex = slice.index() * producers.size() + i;
      IntStream truckIds =
          workload
              .getTruckIds()
              .filter(id -> getProducerIndex(id, totalProducerCount) == producerIndex);
      senders.add(new TruckSender(workload, producers.get(i), truckIds));
    }
  }

  private Generator(
      Workload workload, Producer<byte[], byte[]> metadataSource, boolean usesAllPartitions) {
    this.usesAllPartitions = usesAllPartitions;
    endMillis = workload.getEndMillis();
    partitionCount = metadataSource.partitionsFor(TOPIC).size();
  }

  /** Returns a generator without trucks, which only waits while other processes send the load. */
  public static Generator createIdle(Workload workload, Producer<byte[], byte[]> metadataSource) {
    return new Generator(workload, metadataSource, /* usesAllPartitions= */ true);
  }

  /** Returns the partition that the default partitioner chooses for {@code truck}. */
  public int getPartition(int truck) {
    return Utils.toPositive(Utils.murmur2(EventEncoder.encodeKey(truck))) % partitionCount;
  }

  /** Cuts an order of the trucks into equal ranges. An order by partition keeps batches large. */
  private int getProducerIndex(int truck, int producerCount) {
    long group = usesAllPartitions ? 0 : getPartition(truck);
    long groupCount = usesAllPartitions ? 1 : partitionCount;
    long bucket =
        group * BUCKETS_PER_GROUP + Math.floorMod(HashCommon.mix(truck), BUCKETS_PER_GROUP);
    return (int) (bucket * producerCount / (groupCount * BUCKETS_PER_GROUP));
  }

  /** Sends the assignments and legs in a closed loop, and returns once all are acknowledged. */
  public void sendPreload() throws InterruptedException, ExecutionException {
    runSenders(TruckSender::sendPreload);
  }

  /** Sends the load in an open loop, and returns once all of it is acknowledged. */
  public void sendLoad(LoadClock clock) throws InterruptedException, ExecutionException {
    runSenders(sender -> sender.sendLoad(clock));
    if (senders.isEmpty()) {
      clock.sleepUntil(endMillis);
    }
  }

  /** Returns the number of events handed to the producers so far, including the preload. */
  public long getEventCount() {
    return senders.stream().mapToLong(TruckSender::getEventCount).sum();
  }

  /** Returns the number of events of the timed phase, once {@link #sendLoad} has returned. */
  public long getTimedEventCount() {
    return senders.stream().mapToLong(TruckSender::getTimedEventCount).sum();
  }

  /** Returns how far any thread fell behind its schedule in the timed phase. */
  public long getMaxLagMillis() {
    return senders.stream().mapToLong(TruckSender::getMaxLagMillis).max().orElseThrow();
  }

  /** Runs all senders concurrently, and throws the first failure at once. */
  @SuppressWarnings("FutureReturnValueIgnored") // The completion service returns the futures.
  private void runSenders(SenderAction action) throws InterruptedException, ExecutionException {
    var completions = new ExecutorCompletionService<TruckSender>(executor);
    for (TruckSender sender : senders) {
      completions.submit(
          () -> {
            action.apply(sender);
            return sender;
          });
    }
    for (int i = 0; i < senders.size(); i++) {
      completions.take().get();
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    senders.forEach(TruckSender::close);
  }
}
