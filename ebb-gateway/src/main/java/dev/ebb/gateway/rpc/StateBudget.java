package dev.ebb.gateway.rpc;

import java.util.concurrent.Semaphore;

/** Bounds the states that a node has received from workers, and not yet sent to its clients. */
public final class StateBudget {
  /** The most that one request may read. */
  private static final int MAX_REQUEST_CHARS = 16 << 20;

  private final Semaphore freeChars = new Semaphore(2 * MAX_REQUEST_CHARS);

  public Reservation createReservation() {
    return new Reservation();
  }

  /** One request's part of the budget. Any thread may use it. */
  public final class Reservation {
    private int charCount;
    private boolean isReleased;

    private Reservation() {}

    /**
     * Counts {@code json}, and returns it.
     *
     * @throws RpcException if it does not fit
     */
    synchronized String addState(String json) {
      if (charCount + json.length() > MAX_REQUEST_CHARS) {
        throw new RpcException(
            RpcException.Kind.INVALID,
            "the states exceed " + MAX_REQUEST_CHARS + " characters; ask for fewer keys");
      }
      if (isReleased || !freeChars.tryAcquire(json.length())) {
        throw new RpcException(
            RpcException.Kind.OVERLOADED,
            "backpressure: other clients have yet to receive their states, so repeat the request");
      }
      charCount += json.length();
      return json;
    }

    /** Returns the memory. States that arrive later are refused. */
    public synchronized void release() {
      freeChars.release(charCount);
      charCount = 0;
      isReleased = true;
    }
  }
}
