package dev.ebb.log;

import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.metadata.Segment;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The requests that seal, read and copy segments, and their responses: one pair per connection. */
public sealed interface RecoveryMessage {
  Protocol<RecoveryMessage> PROTOCOL = new Protocol<>("log-recovery", 3, RecoveryMessage.class);

  /** Stops all further acknowledgements in the segments of {@code writer} with these numbers. */
  record Seal(Incarnation writer, List<Long> numbers) implements RecoveryMessage {}

  /**
   * Gives the durable extent, by number, of each requested segment that {@code replica} has.
   *
   * @param recoverableEndIndexes for each of them, {@code SegmentIndex.Scan.recoverableEndIndex}
   * @param copiedNumbers the segments whose file a {@link Copy} created, or is known to be old
   * @param damagedNumbers the segments in which a read has found a corrupt entry
   * @param unrestartedTokens those of the incarnations since the replica has last read its disk
   */
  record Sealed(
      Incarnation replica,
      Map<Long, Segment.Extent> extents,
      Map<Long, Long> recoverableEndIndexes,
      List<Long> copiedNumbers,
      List<Long> damagedNumbers,
      @Since(Revision.V6) List<Long> unrestartedTokens)
      implements RecoveryMessage {
    /** Omits a copy, which may be unfinished and so says nothing about the segment's end. */
    public Segment.@Nullable Extent findOriginalExtent(long number) {
      return copiedNumbers.contains(number) ? null : extents.get(number);
    }
  }

  /**
   * Asks for the first entries of {@code extent}, with the parts of {@code tag} or, if null, all.
   */
  record Read(SegmentId segment, Segment.Extent extent, @Nullable Long tag)
      implements RecoveryMessage {}

  /** At least one consecutive entry from the requested start, including those without a part. */
  record Entries(List<Entry> entries) implements RecoveryMessage {}

  /**
   * Asks the receiver to verify its file, and to fetch the rest of {@code extent} from {@code
   * sources}.
   */
  record Copy(SegmentId segment, Segment.Extent extent, List<Address> sources, boolean isPaced)
      implements RecoveryMessage {}

  /** Reports that the whole extent is durable on {@code replica}. */
  record Copied(Incarnation replica) implements RecoveryMessage {}

  record Failure(String reason) implements RecoveryMessage {}

  /** Precedes a slow response periodically, so that a busy replica is not taken for a dead one. */
  record Pending() implements RecoveryMessage {}

  record ListSegments() implements RecoveryMessage {}

  /**
   * All files of {@code replica}.
   *
   * @param incarnationTokens those of the latest incarnations that have used its disk
   */
  record SegmentList(Incarnation replica, List<File> files, List<Long> incarnationTokens)
      implements RecoveryMessage {
    /** {@code isCopy} if a {@link Copy} created it, or if it is known to be old. */
    public record File(SegmentId segment, Segment.Extent extent, boolean isCopy) {}
  }
}
