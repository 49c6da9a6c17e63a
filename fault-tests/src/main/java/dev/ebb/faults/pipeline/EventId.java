package dev.ebb.faults.pipeline;

import org.jspecify.annotations.Nullable;

/** An input event. A key's events are sent in the order of {@code sequence}, which starts at 1. */
public record EventId(int key, int sequence) {
  public static EventId parse(String text) {
    if (text.startsWith("{")) {
      return parseJson(text);
    }
    int separator = text.indexOf(':');
    return new EventId(
        Integer.parseInt(text.substring(0, separator)),
        Integer.parseInt(text.substring(separator + 1)));
  }

  /** Parses the result of {@link #toJson}. The pipeline's jar has no JSON library. */
  private static EventId parseJson(String json) {
    String[] numbers = json.split("\\D+", -1);
    return new EventId(Integer.parseInt(numbers[1]), Integer.parseInt(numbers[2]));
  }

  public String toJson() {
    return "{\"key\":" + key + ",\"sequence\":" + sequence + "}";
  }

  /** Returns whether the first stage throws on this event, which makes it a dead letter. */
  public boolean causesException() {
    return (31 * key + sequence) % 499 == 0;
  }

  /** A record's default hash collides for most events, as keys and sequences are both small. */
  @Override
  public int hashCode() {
    return key * 0x9e3779b1 + sequence;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EventId event && key == event.key && sequence == event.sequence;
  }

  @Override
  public String toString() {
    return key + ":" + sequence;
  }
}
