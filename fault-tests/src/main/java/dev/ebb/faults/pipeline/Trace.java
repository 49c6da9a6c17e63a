package dev.ebb.faults.pipeline;

import java.util.ArrayList;
import java.util.List;

/** An event, and the state in which it left each stage so far. */
public record Trace(EventId event, List<ChainState> states) {
  public static Trace parse(String text) {
    String[] fields = text.split(" ", -1);
    var states = new ArrayList<ChainState>();
    for (int index = 1; index < fields.length; index += 2) {
      states.add(new ChainState(Long.parseLong(fields[index]), Long.parseLong(fields[index + 1])));
    }
    return new Trace(EventId.parse(fields[0]), List.copyOf(states));
  }

  public Trace addState(ChainState state) {
    var extended = new ArrayList<>(states);
    extended.add(state);
    return new Trace(event, extended);
  }

  @Override
  public String toString() {
    var text = new StringBuilder(event.toString());
    states.forEach(
        state -> text.append(' ').append(state.count()).append(' ').append(state.hash()));
    return text.toString();
  }
}
