package dev.ebb.worker.input;

import dev.ebb.cluster.TaskId;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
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

  /** By the source's chain and shard. With many shards, most pairs of tasks have no channel. */
  private final Long2LongMap nextSequences = new Long2LongOpenHashMap(0);

  public InputPositions(TaskSnapshot snapshot, ProducerArchive archive) {
    producers = new ProducerTable(snapshot, archive);
    snapshot.sources().forEach(source -> setNextSequence(source.source(), source.nextSequence()));
  }

  public Verdict classify(Input.Slice slice, boolean isOldest) {
    long nextSequence = nextSequences.get(toKey(slice.source()));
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
    long[] keys = nextSequences.keySet().toLongArray();
    Arrays.sort(keys);
    var sources = new ArrayList<TaskSnapshot.SourcePosition>(keys.length);
    for (long key : keys) {
      var source = new TaskId((int) (key >>> Integer.SIZE), (int) key);
      sources.add(new TaskSnapshot.SourcePosition(source, nextSequences.get(key)));
    }
    return sources;
  }

  private void setNextSequence(TaskId source, long nextSequence) {
    nextSequences.put(toKey(source), nextSequence);
  }

  private static long toKey(TaskId source) {
    return (long) source.chain() << Integer.SIZE | source.shard();
  }
}
