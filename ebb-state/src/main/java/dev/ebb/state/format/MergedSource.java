package dev.ebb.state.format;

import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;

/** The entries of several sources, in one order. */
public final class MergedSource implements EntrySource {
  private final List<? extends EntrySource> sources;
  private final PriorityQueue<Input> inputs = new PriorityQueue<>();
  private boolean isStarted;

  /** Merges {@code sources}, which are listed oldest first. */
  public MergedSource(List<? extends EntrySource> sources) {
    this.sources = sources;
  }

  @Override
  public long getEntryCount() {
    return sources.stream().mapToLong(EntrySource::getEntryCount).sum();
  }

  @Override
  public boolean advance() throws IOException {
    if (isStarted) {
      advanceInput(inputs.remove());
    } else {
      isStarted = true;
      for (int index = 0; index < sources.size(); index++) {
        advanceInput(new Input(sources.get(index), index));
      }
    }
    return !inputs.isEmpty();
  }

  @Override
  public long getHash() {
    return inputs.element().source().getHash();
  }

  @Override
  public EntryCursor getEntry() {
    return inputs.element().source().getEntry();
  }

  private void advanceInput(Input input) throws IOException {
    if (input.source().advance()) {
      inputs.add(input);
    }
  }

  private record Input(EntrySource source, int index) implements Comparable<Input> {
    @Override
    public int compareTo(Input other) {
      int order = Long.compare(source.getHash(), other.source.getHash());
      return order != 0 ? order : Integer.compare(other.index, index);
    }
  }
}
