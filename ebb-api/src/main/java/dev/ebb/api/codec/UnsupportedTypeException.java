package dev.ebb.api.codec;

/** A declared type, or the class of a value, has no lossless encoding. */
public final class UnsupportedTypeException extends IllegalArgumentException {
  UnsupportedTypeException(String path, String problem) {
    this(
        path,
        problem,
        "use another type, make the field transient and @Discardable, or write a codec");
  }

  public UnsupportedTypeException(String path, String problem, String remedy) {
    super("cannot store %s: %s; %s".formatted(path, problem, remedy));
  }
}
