package dev.ebb.worker.format;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.RowRequest;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.eventtime.compat.Stall;
import dev.ebb.runtime.handoff.HandoffRun;
import dev.ebb.runtime.operator.CallResults;
import dev.ebb.runtime.watermark.LinkWatermark;
import dev.ebb.worker.input.BlockCompactor;
import dev.ebb.worker.topic.ProducerBatch;
import java.util.List;

/** What a task admits and logs as a unit. */
public sealed interface Input {
  int recordCount();

  Bytes payload();

  /**
   * Returns when the oldest record behind this input entered the cluster, by this worker's clock.
   * It serves metrics only.
   */
  long originTimeMs();

  /**
   * A batch from a producer.
   *
   * @param isForwarded whether the task polls a forwarder for the producer's stalls
   */
  record Produced(ProducerBatch batch, long originTimeMs, boolean isForwarded) implements Input {
    public Produced(ProducerBatch batch, long originTimeMs) {
      this(batch, originTimeMs, /* isForwarded= */ false);
    }

    @Override
    public int recordCount() {
      return batch.recordCount();
    }

    @Override
    public Bytes payload() {
      return batch.payload();
    }
  }

  /**
   * Records from another task, as a {@link dev.ebb.runtime.handoff.SliceWriter} wrote them. A
   * replay of the source produces the same slices, so {@code sequence} counts the channel's slices
   * and not its records.
   *
   * @param version the version of the pipeline that wrote the records
   */
  record Slice(
      TaskId source,
      TaskId target,
      long sequence,
      int version,
      int recordCount,
      long originTimeMs,
      Bytes payload)
      implements Input {
    /** About what packing saves of a record. */
    private static final int SAVED_BYTES_PER_RECORD = 8;

    /** Limits in bytes also bound the work that is queued, however well its columns are packed. */
    int estimateUnpackedBytes() {
      return payload.length()
          + (HandoffRun.startsWithRun(payload) ? SAVED_BYTES_PER_RECORD * recordCount : 0);
    }

    Slice removeRecords(long blockTimeMs) {
      return new Slice(source, target, sequence, version, 0, blockTimeMs, Bytes.EMPTY);
    }
  }

  /** What the task itself adds to a block. The admitted inputs count the records. */
  sealed interface Derived extends Input {
    @Override
    default int recordCount() {
      return 0;
    }

    @Override
    default Bytes payload() {
      return Bytes.EMPTY;
    }

    @Override
    default long originTimeMs() {
      return Long.MAX_VALUE;
    }
  }

  /** Ends a batch, so that it can be processed before the rest of its block has arrived. */
  record BatchEnd() implements Derived {}

  /** One batch of what the chain's first stages made of a block. See {@link BlockCompactor}. */
  record Parsed(Bytes payload) implements Derived {}

  /** Starts a block whose batches may be larger than usual, so that more state reads overlap. */
  record BatchLimit(int maxRecordCount) implements Derived {}

  /** Ignored. An earlier release's backup may have it in an unprocessed block. */
  record Stalled(Stall stall) implements Derived {}

  /** Ignored, like {@link Stalled}. */
  record WatermarkRequest() implements Derived {}

  /** Precedes the admitted inputs of a block that may send less than usual. */
  record OutputShare(int maxBytes) implements Derived {}

  /** Precedes the admitted inputs. Earlier blocks have all records before these watermarks. */
  record Watermarks(List<LinkWatermark> links) implements Derived {}

  /** Precedes the admitted inputs of each block after a stall. */
  record IngressStalled(IngressStall stall) implements Derived {}

  /** Lets a block send queued outputs although it has inputs, since no empty one follows soon. */
  record OutputRelease() implements Derived {}

  /** Precedes the admitted inputs, with the results of outside calls. */
  record CallsEnded(Bytes payload) implements Derived {
    private record Content(List<CallResults> stages) {}

    private static final Codec<Content> CODEC =
        new VersionedCodec<>("results of calls", 1, Content.class);

    public static CallsEnded of(List<CallResults> stages) {
      return new CallsEnded(Bytes.wrap(CODEC.toByteArray(new Content(stages))));
    }

    public List<CallResults> decodeResults() {
      return CODEC.decode(new Decoder(payload)).stages;
    }
  }

  /** Precedes the admitted inputs. */
  record RowsRequested(List<RowRequest> requests) implements Derived {}
}
