package dev.ebb.worker.input;

import dev.ebb.cluster.TaskId;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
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

  /** By the source's chain and shard. */
  private long[][] nextSequences = {};

  public InputPositions(TaskSnapshot snapshot, ProducerArchive archive) {
    producers = new ProducerTable(snapshot, archive);
    snapshot.sources().forEach(source -> setNextSequence(source.source(), source.nextSequence()));
  }

  public Verdict classify(Input.Slice slice, boolean isOldest) {
    long nextSequence = getSequences(slice.source())[slice.source().shard()];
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
      case Input.Slice slice -> setNextSequence(slice.source(), slice.sequence() + 1);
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
    var sources = new ArrayList<TaskSnapshot.SourcePosition>();
    for (int chain = 0; chain < nextSequences.length; chain++) {
      for (int shard = 0; shard < nextSequences[chain].length; shard++) {
        if (nextSequences[chain][shard] > 0) {
          sources.add(
              new TaskSnapshot.SourcePosition(
                  new TaskId(chain, shard), nextSequences[chain][shard]));
        }
      }
    }
    return sources;
  }

  private void setNextSequence(TaskId source, long nextSequence) {
    getSequences(source)[source.shard()] = nextSequence;
  }

  /** Returns the numbers of the source's chain, extended to include its shard. */
  private long[] getSequences(TaskId source) {
    int chain = source.chain();
    while (chain >= nextSequences.length) {
      nextSequences = Arrays.copyOf(nextSequences, nextSequences.length + 1);
      nextSequences[nextSequences.length - 1] = LongArrays.EMPTY_ARRAY;
    }
    if (source.shard() >= nextSequences[chain].length) {
      nextSequences[chain] = LongArrays.grow(nextSequences[chain], source.shard() + 1);
    }
    return nextSequences[chain];
  }
}
