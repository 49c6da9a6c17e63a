package dev.ebb.api.sink;

/** A kind of sink. A plugin's jar registers it for {@link java.util.ServiceLoader}. */
public interface SinkFactory {
  /** Returns the name that {@code ebb connect plugin --type} selects. */
  String getType();

  /**
   * Creates a worker's instance, without contacting the target.
   *
   * @throws IllegalArgumentException if the properties are invalid
   */
  Sink createSink(SinkContext context);
}
