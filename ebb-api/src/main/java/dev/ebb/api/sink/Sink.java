package dev.ebb.api.sink;

import java.io.IOException;

/**
 * Delivers the durable records of an output topic at least once. Each partition has its own writer,
 * on the worker that owns it, and gets one record per call, in order. A repeated record has the
 * same cluster id, partition and offset. {@link TransactionalSink} delivers exactly once.
 *
 * <p>All methods may block, and several threads may call them at once. After an exception, Ebb
 * shows its message in the status, and retries with a backoff.
 */
public interface Sink extends AutoCloseable {
  /**
   * Checks the target, and creates what the sink needs there. One worker calls it at each start of
   * the connector, and an exception makes that start fail.
   */
  default void prepareTarget() throws IOException, InterruptedException {}

  /** Opens a writer. No other writer has had {@code writerId}. */
  SinkWriter openWriter(String writerId) throws IOException, InterruptedException;

  /** Runs after all writers are closed. */
  @Override
  default void close() throws IOException {}
}
