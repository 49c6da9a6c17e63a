package dev.ebb.runtime.graph;

import dev.ebb.api.compat.CodecRules;
import dev.ebb.api.compat.LegacyForm;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Correct user code may never return for a generated record, which no real input resembles. */
public final class ProbeTimeout {
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private ProbeTimeout() {}

  /** Returns nothing, and abandons the thread of {@code call}, after {@link #TIMEOUT}. */
  public static <T> Optional<T> callWithTimeout(Supplier<Optional<T>> call) {
    Supplier<Optional<T>> scopedCall = LegacyForm.isActive() ? () -> LegacyForm.call(call) : call;
    CodecRules rules = CodecRules.getCurrent();
    return CompletableFuture.supplyAsync(
            () -> rules.call(scopedCall::get), task -> Thread.ofPlatform().daemon().start(task))
        .completeOnTimeout(Optional.empty(), TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }
}
