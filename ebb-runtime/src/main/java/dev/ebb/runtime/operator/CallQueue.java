package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.state.StateUnavailableException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * The records of one asynchronous stage that have no result yet. They are numbered in the order of
 * their arrival, and a version of the pipeline never uses a number twice.
 */
public interface CallQueue {
  /**
   * A stored record.
   *
   * @param blockNumber the block that must be durable before the call
   * @param keyHash the results of equal hashes must be offered in order
   * @param starter runs user code, on any thread
   */
  record Request(
      long blockNumber, int keyHash, int sizeBytes, Callable<CompletionStage<Object>> starter) {}

  String getStageName();

  Stage.AsyncMap getOperation();

  int getVersion();

  long getFirstIndex();

  long getEndIndex();

  /**
   * Returns null if the record has had its result. Call it between the executor's steps.
   *
   * @throws StateUnavailableException if it must wait for a remote read
   */
  @Nullable Request findRequest(long index);

  /** Hints that {@link #findRequest} will be called for the given range. */
  default void prefetchRequests(long startIndex, long endIndex) {}

  /** Runs user code, on any thread. */
  Bytes encodeResult(Object result);
}
