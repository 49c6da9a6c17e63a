package dev.ebb.api;

import java.util.concurrent.CompletionStage;

/**
 * A call of an outside service, for {@link KeyedStream#mapAsync}. Unlike other functions it may do
 * I/O and block, and need not be deterministic. Several threads call it at once.
 */
@FunctionalInterface
public interface AsyncFunction<I, O> {
  /**
   * Starts the call for {@code record}. At its timeout, the result is cancelled or, if this method
   * has not returned, its thread is interrupted.
   *
   * @param idempotencyKey identifies the record's call. It is the same if a failover, a migration,
   *     a deploy or a restore repeats the call, and has only letters, digits and {@code ._-}.
   * @throws Exception which, like a failed result, makes the record a dead letter
   */
  CompletionStage<O> startCall(I record, String idempotencyKey) throws Exception;
}
