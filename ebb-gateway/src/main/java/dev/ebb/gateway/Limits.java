package dev.ebb.gateway;

import java.time.Duration;

/** The limits that clients can observe. {@code docs/reference/clients.md} lists them. */
public final class Limits {
  private static final int MIB = 1024 * 1024;

  public static final int MAX_PRODUCE_REQUEST_BYTES = 16 * MIB;
  public static final int MAX_OTHER_REQUEST_BYTES = MIB;
  public static final int MAX_REQUEST_HEADER_BYTES = 64 * 1024;
  public static final int MAX_FIELDS_PER_REQUEST = 200_000;
  public static final int MAX_STRINGS_PER_REQUEST = 1024;

  public static final int MAX_BATCH_BYTES = 4 * MIB;
  public static final int MAX_EXPANDED_BATCH_BYTES = 16 * MIB;

  // A decoded record or header takes far more memory than its smallest encoding.
  public static final int MAX_RECORDS_PER_BATCH = 250_000;
  public static final int MAX_HEADERS_PER_BATCH = 250_000;

  public static final int MAX_FETCH_BYTES = 4 * MIB;
  public static final int MAX_FETCH_SESSION_PARTITIONS = 100_000;
  public static final Duration MAX_FETCH_WAIT = Duration.ofSeconds(30);

  public static final int MAX_REQUESTS_IN_FLIGHT_PER_CONNECTION = 16;
  public static final int MAX_ONE_WAY_REQUESTS_PER_CONNECTION = 1024;
  public static final int MAX_BYTES_IN_FLIGHT_PER_CONNECTION = 16 * MIB;
  public static final int MAX_REQUEST_BYTES_IN_FLIGHT = 64 * MIB;
  static final int MAX_PARSED_BYTES_IN_FLIGHT = 64 * MIB;
  public static final int MAX_LARGE_BATCH_BYTES_IN_FLIGHT = 96 * MIB;
  public static final int MAX_RESPONSE_BYTES_IN_FLIGHT = 32 * MIB;

  /**
   * Responses that cannot shrink may exceed their total, and past this one they cost a connection.
   */
  public static final int HARD_MAX_RESPONSE_BYTES_IN_FLIGHT = 128 * MIB;

  /** The request or response size that a connection can use even when the totals are exhausted. */
  public static final int GUARANTEED_BYTES_PER_CONNECTION = 16 * 1024;

  public static final Duration REQUEST_READ_TIMEOUT = Duration.ofSeconds(30);
  public static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  // These apply only while other connections need the memory.
  public static final Duration STALLED_READ_TIMEOUT = Duration.ofSeconds(1);
  public static final Duration STALLED_WRITE_TIMEOUT = Duration.ofSeconds(5);

  private Limits() {}
}
