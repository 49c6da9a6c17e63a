package dev.ebb.api.codec;

/** The input is not a valid encoding. */
public class DecodingException extends RuntimeException {
  public DecodingException(String message) {
    super(message);
  }

  public DecodingException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }
}
