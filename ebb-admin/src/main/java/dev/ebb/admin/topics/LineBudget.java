package dev.ebb.admin.topics;

import dev.ebb.gateway.rpc.JsonLines;
import dev.ebb.gateway.rpc.RpcException;
import java.util.concurrent.Semaphore;
import java.util.function.IntSupplier;

/** Bounds the lines that a node's requests hold. A short line takes many times its size. */
final class LineBudget {
  private final Semaphore lines = new Semaphore(4 * JsonLines.MAX_RECORD_COUNT);

  /** Runs {@code write} while the lines of {@code body} are reserved, and returns its result. */
  int runReserved(byte[] body, IntSupplier write) {
    int lineCount = 1;
    for (int index = 0;
        index < body.length - 1 && lineCount < JsonLines.MAX_RECORD_COUNT;
        index++) {
      lineCount += body[index] == '\n' ? 1 : 0;
    }
    if (!lines.tryAcquire(lineCount)) {
      throw new RpcException(
          RpcException.Kind.OVERLOADED,
          "backpressure: too many lines are in flight, so repeat the request");
    }
    try {
      return write.getAsInt();
    } finally {
      lines.release(lineCount);
    }
  }
}
