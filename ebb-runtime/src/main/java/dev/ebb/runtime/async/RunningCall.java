package dev.ebb.runtime.async;

import dev.ebb.runtime.operator.CallQueue;
import dev.ebb.runtime.operator.CallResults.Result;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One call of an asynchronous function, from its start to its encoded result. It is thread-safe.
 */
final class RunningCall {
  private final CallQueue queue;
  private final long index;
  private final Consumer<Result> onResult;
  private final FutureTask<Boolean> start;
  private final CompletableFuture<Boolean> returned = new CompletableFuture<>();
  private volatile @Nullable CompletionStage<Object> future;
  private volatile boolean isCancelled;

  RunningCall(CallQueue queue, long index, CallQueue.Request request, Consumer<Result> onResult) {
    this.queue = queue;
    this.index = index;
    this.onResult = onResult;
    start = new FutureTask<>(() -> callFunction(request), true);
  }

  /** Runs the function, which may block. */
  void start() {
    start.run();
    returned.complete(true);
  }

  /** It completes once the function has returned. */
  CompletableFuture<?> getReturn() {
    return returned;
  }

  /** Runs the callbacks of the function's future, which may block. */
  void cancel() {
    isCancelled = true;
    start.cancel(/* mayInterruptIfRunning= */ true);
    cancelFuture(future);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback does not throw.
  private void callFunction(CallQueue.Request request) {
    try {
      CompletionStage<Object> started = request.starter().call();
      future = started;
      started.whenComplete(this::complete);
      if (isCancelled) {
        cancelFuture(started);
      }
    } catch (Throwable e) {
      complete(null, e);
    }
  }

  private static void cancelFuture(@Nullable CompletionStage<Object> started) {
    try {
      if (started instanceof Future<?> cancellable) {
        cancellable.cancel(/* mayInterruptIfRunning= */ true);
      }
    } catch (RuntimeException _) {
      // A minimal stage cannot be cancelled. Its result is ignored.
    }
  }

  private void complete(@Nullable Object value, @Nullable Throwable failure) {
    onResult.accept(failure == null ? encodeValue(value) : describeFailure(failure));
  }

  private Result encodeValue(@Nullable Object value) {
    try {
      return new Result(
          index,
          queue.encodeResult(Objects.requireNonNull(value, "the call's result is null")),
          null);
    } catch (Throwable e) {
      return describeFailure(e);
    }
  }

  private Result describeFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : null;
    return Result.ofFailure(index, cause == null ? failure : cause);
  }
}
