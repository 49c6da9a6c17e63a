package dev.ebb.gateway.rpc;

/** Ends a request of a {@link TopicClient}. */
public final class RpcException extends RuntimeException {
  /** Why a request has failed. */
  public enum Kind {
    INVALID,
    NOT_FOUND,
    /** The request contradicts what its producer has written before. */
    CONFLICT,
    /** Backpressure. A retry is safe. */
    OVERLOADED,
    /** A worker or the coordinators did not answer in time. A retry is safe. */
    UNAVAILABLE
  }

  private final Kind kind;

  public RpcException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }

  public boolean isRetriable() {
    return kind == Kind.OVERLOADED || kind == Kind.UNAVAILABLE;
  }
}
