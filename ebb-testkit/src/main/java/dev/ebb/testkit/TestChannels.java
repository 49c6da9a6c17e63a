package dev.ebb.testkit;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.TaskId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The handoffs that are on their way. As in a cluster, only those of one channel keep their order.
 */
final class TestChannels {
  /** The handoffs of one block of {@code target}. */
  record Delivery(TaskId target, List<Bytes> handoffs) {}

  /** Without interleaving, all senders share one channel to each target. */
  private record Channel(@Nullable TaskId sender, TaskId target) {}

  private final Map<Channel, List<Bytes>> queues = new LinkedHashMap<>();
  private final @Nullable RandomGenerator random;

  /** Delivers in the order of sending if {@code random} is null. */
  TestChannels(@Nullable RandomGenerator random) {
    this.random = random;
  }

  void addHandoff(TaskId sender, TaskId target, Bytes handoff) {
    queues
        .computeIfAbsent(
            new Channel(random == null ? null : sender, target), _ -> new ArrayList<>())
        .add(handoff);
  }

  boolean isEmpty() {
    return queues.isEmpty();
  }

  /** Returns whether another input may overtake the pending handoffs now. */
  boolean chooseToDelay() {
    return random != null && random.nextInt(3) == 0;
  }

  Delivery takeDelivery() {
    int channelIndex = random == null ? 0 : random.nextInt(queues.size());
    Channel channel = queues.keySet().stream().skip(channelIndex).findFirst().orElseThrow();
    List<Bytes> queue = Objects.requireNonNull(queues.get(channel));
    List<Bytes> taken =
        queue.subList(0, random == null ? queue.size() : 1 + random.nextInt(queue.size()));
    var delivery = new Delivery(channel.target, List.copyOf(taken));
    taken.clear();
    queues.remove(channel, List.of());
    return delivery;
  }
}
