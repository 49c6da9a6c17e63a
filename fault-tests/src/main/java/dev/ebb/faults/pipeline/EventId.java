package dev.ebb.faults.pipeline;

/** An input event. A key's events are sent in the order of {@code sequence}, which starts at 1. */
public record EventId(int key, int sequence) {
  public static EventId parse(String text) {
    int separator = text.indexOf(':');
    return new EventId(
        Integer.parseInt(text.substring(0, separator)),
        Integer.parseInt(text.substring(separator + 1)));
  }

  /** Returns whether the first stage throws on this event, which makes it a dead letter. */
  public boolean causesException() {
    return (31 * key + sequence) % 499 == 0;
  }

  @Override
  public String toString() {
    return key + ":" + sequence;
  }
}
