package dev.ebb.worker.input;

import dev.ebb.cluster.TaskId;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.List;

/** The sequence numbers by which a task admits each input exactly once, and in order. */
public final class InputPositions {
  /** How a slice relates to those admitted before. */
  public enum Verdict {
    NEXT,
    DUPLICATE,
    AFTER_GAP
  }

  private final ProducerTable producers;
  private final Object2LongLinkedOpenHashMap<TaskId> nextSequences =
      new Object2LongLinkedOpenHashMap<>();

  public InputPositions(TaskSnapshot snapshot, ProducerArchive archive) {
    producers = new ProducerTable(snapshot, archive);
    snapshot.sources().forEach(source -> nextSequences.put(source.source(), source.nextSequence()));
  }

  public Verdict classify(Input.Slice slice, boolean isOldest) {
    long nextSequence = nextSequences.getLong(slice.source());
    if (slice.sequence() == nextSequence) {
      return Verdict.NEXT;
    }
    if (slice.sequence() < nextSequence) {
      return Verdict.DUPLICATE;
    }
    // A gap before the sender's oldest slice never closes. Only a waiver at either end excuses it.
    boolean isGapAccepted = Discontinuity.excusesGap(producers.getNextOffset(), slice.sequence());
    return isOldest && isGapAccepted ? Verdict.NEXT : Verdict.AFTER_GAP;
  }

  /** Starts a {@link Discontinuity}. */
  public void skipAhead() {
    producers.skipAhead();
  }

  /** Counts {@code input} as admitted. */
  public void advance(Input input) {
    switch (input) {
      case Input.Slice slice -> nextSequences.put(slice.source(), slice.sequence() + 1);
      case Input.Produced produced -> producers.advance(produced);
      case Input.Derived _ -> {}
    }
  }

  public ProducerTable getProducers() {
    return producers;
  }

  public long getNextIngressOffset() {
    return producers.getNextOffset();
  }

  public List<TaskSnapshot.SourcePosition> listSources() {
    return nextSequences.object2LongEntrySet().stream()
        .map(entry -> new TaskSnapshot.SourcePosition(entry.getKey(), entry.getLongValue()))
        .toList();
  }
}
