package dev.ebb.simulated.workload;

import dev.ebb.api.Context;
import dev.ebb.api.Message;
import dev.ebb.api.Stream;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Hash chains whose poison events overflow the stack, never return, or exhaust the memory. */
public final class FailingRecordWorkload implements Workload {
  /** Its events must complete, unlike those of the other keys that block a worker. */
  public static final int SLOW_KEY = 5;

  private static final int ENDLESS_KEY = 7;
  private static final int OUT_OF_MEMORY_KEY = 2;
  private static final int UNBOUNDED_OUTPUT_KEY = 15;

  /** Bounds the number of restarts, each of which lengthens the run. */
  private static final int MAX_FAILING_SEQUENCE = 30;

  private final HashChainWorkload chains = new HashChainWorkload(this::disturbCall);
  private final Consumer<Duration> blocker;
  private final Set<Event> completedEvents = new HashSet<>();
  private boolean hasOverflowed;

  /** {@code blocker} blocks the calling worker. */
  public FailingRecordWorkload(Consumer<Duration> blocker) {
    this.blocker = blocker;
  }

  @Override
  public void defineStages(Stream<Event> events) {
    chains.defineStages(events);
  }

  @Override
  public void verifyOutput(String topic, Message message) {
    chains.verifyOutput(topic, message);
    completedEvents.add(Event.fromMessage(message).withValues(0, 0));
  }

  @Override
  public boolean isComplete(int[] sentCounts) {
    return chains.isComplete(sentCounts);
  }

  private void disturbCall(Event event, Context<Event> context) {
    boolean isReplayed = completedEvents.contains(event.withValues(0, 0));
    if (HashChainWorkload.isPoison(event)) {
      failCall(event, context);
    } else if (isReplayed) {
      // The next attempt stands for the one on a larger stack.
      hasOverflowed = !hasOverflowed;
      if (hasOverflowed) {
        throw new StackOverflowError();
      }
    } else if (event.key() == SLOW_KEY && event.sequence() % 25 == 4 && event.hash() == 0) {
      blocker.accept(Duration.ofSeconds(7));
    }
  }

  private void failCall(Event event, Context<Event> context) {
    switch (event.sequence() > MAX_FAILING_SEQUENCE ? -1 : event.key()) {
      case ENDLESS_KEY -> blocker.accept(Duration.ofMinutes(10));
      case OUT_OF_MEMORY_KEY -> throw new OutOfMemoryError();
      case UNBOUNDED_OUTPUT_KEY -> {
        while (true) {
          context.emit(event);
        }
      }
      default -> throw new StackOverflowError();
    }
  }
}
