package dev.ebb.worker.input;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.runtime.call.RecordPositions;
import dev.ebb.runtime.call.RecordPositions.Origin;
import dev.ebb.runtime.eventtime.BatchSender;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.SliceCursor;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.topic.BatchDecoder;
import dev.ebb.worker.topic.DiscardBatch;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RedriveBatch;
import dev.ebb.worker.topic.SourceBatch;
import dev.ebb.worker.topic.SourcePayload;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Offers the records of one block to a chain, in batches whose bounds depend on the block alone.
 */
public final class BlockReader {
  private static final int OBJECT_BYTES = 128;

  private final Block block;
  private final BatchDecoder batchDecoder;
  private final SliceCursor handoffs = new SliceCursor();
  private List<Message> messages = List.of();
  private int nextMessageIndex;
  private int messageCount;

  /** Null unless {@link #messages} has further records whose sender the chain must know. */
  private @Nullable BatchSender sender;

  /** The occurrences of each content hash among {@link #messages}. Null if they are numbered. */
  private @Nullable Long2IntMap anonymousCounts;

  private int maxBatchSize = ChainExecutor.BATCH_SIZE;
  private @Nullable LongConsumer decodeObserver;
  private int nextInputIndex;
  private boolean isAtEnd;

  public BlockReader(Block block, BatchDecoder batchDecoder) {
    this.block = block;
    this.batchDecoder = batchDecoder;
  }

  public Block getBlock() {
    return block;
  }

  /** Starts the block in {@code executor}, which must be drained before the first batch. */
  public void beginBlock(ChainExecutor executor) {
    executor.beginBlock(block.number(), block.timeMs());
    for (Input input : block.inputs()) {
      if (input instanceof Input.IngressStalled(var stall)) {
        executor.offerStall(stall);
      } else if (input instanceof Input.Watermarks(var links)) {
        executor.offerWatermarks(links);
      } else if (input instanceof Input.OutputShare(int maxBytes)) {
        executor.limitOutputs(maxBytes);
      } else if (input instanceof Input.CallsEnded ended) {
        ended.decodeResults().forEach(executor::offerCallResults);
      } else if (input instanceof Input.RowsRequested(var requests)) {
        executor.offerRowRequests(requests);
      } else if (input instanceof Input.OutputRelease) {
        executor.releaseQueuedOutputs();
      } else if (!(input instanceof Input.Derived)) {
        return;
      }
    }
    executor.releaseQueuedOutputs();
  }

  /** Passes the estimated heap size of each producer's batch to {@code observer} once decoded. */
  public void observeDecodedBytes(LongConsumer observer) {
    decodeObserver = observer;
  }

  public int getOpenedInputCount() {
    return nextInputIndex;
  }

  /** Returns whether the last call of {@link #offerBatch} found no further input. */
  public boolean isAtEnd() {
    return isAtEnd;
  }

  /** Offers the next batch, which may be empty, and returns its size. */
  public int offerBatch(ChainExecutor executor) {
    return executor.callInBlock(() -> offerRecords(executor, maxBatchSize));
  }

  /** Like {@link #offerBatch}, with at most {@code maxCount} records unless they are parsed. */
  public int offerRecords(ChainExecutor executor, int maxCount) {
    int count = 0;
    isAtEnd = false;
    while (count < maxCount) {
      if (sender != null) {
        return count > 0 ? count : offerSenderRecords(sender, executor, maxCount);
      } else if (hasNextMessage()) {
        offerNextMessage(executor);
        count++;
      } else if (handoffs.hasNextHandoff()) {
        if (count > 0 && !executor.canExtendBatch(handoffs)) {
          break;
        }
        count += executor.offerHandoffs(handoffs, maxCount - count);
      } else if (nextInputIndex < block.inputs().size()) {
        Input input = block.inputs().get(nextInputIndex++);
        if (input instanceof Input.Parsed) {
          executor.setInputPosition(
              Origin.PARSED_BATCH.createPosition(block.number(), nextInputIndex), 0);
          return executor.offerParsed(input.payload());
        }
        if (input instanceof Input.BatchLimit limit) {
          maxBatchSize = limit.maxRecordCount();
          break;
        }
        if (input instanceof Input.BatchEnd) {
          break;
        }
        count += openInput(input, executor);
      } else {
        isAtEnd = true;
        break;
      }
    }
    return count;
  }

  /** A sender's records share no batch with others, so their event times count for that sender. */
  private int offerSenderRecords(BatchSender current, ChainExecutor executor, int maxCount) {
    int endIndex = nextMessageIndex + Math.min(maxCount, messageCount - nextMessageIndex);
    int count = executor.countSimultaneous(current, messages.subList(nextMessageIndex, endIndex));
    // The watermark advances after each part, and must not pass the send times of the next.
    boolean isPart = count > 0 && count < messageCount && executor.tracksProducers();
    executor.offerSender(
        isPart
            ? current.describePart(messages.subList(nextMessageIndex, nextMessageIndex + count))
            : current);
    for (int index = 0; index < count; index++) {
      offerNextMessage(executor);
    }
    sender = hasNextMessage() ? current : null;
    return count;
  }

  private boolean hasNextMessage() {
    return nextMessageIndex < messageCount;
  }

  /** A retry without a producer id has nothing in common with the original but its content. */
  private void offerNextMessage(ChainExecutor executor) {
    Message message = messages.get(nextMessageIndex++);
    if (anonymousCounts != null) {
      long contentHash =
          Origin.ANONYMOUS_PRODUCER.createPosition(
              computeChecksum(message.key()), computeChecksum(message.value()));
      executor.setInputPosition(
          contentHash, anonymousCounts.mergeInt(contentHash, 1, Integer::sum));
    }
    executor.offerMessage(message);
  }

  private void setBatchPosition(ProducerBatch batch, boolean isSource, ChainExecutor executor) {
    anonymousCounts =
        batch.producerId() == ProducerBatch.NO_PRODUCER_ID ? new Long2IntOpenHashMap() : null;
    // A source's heartbeats use sequence numbers too, but its fingerprint is its end offset.
    executor.setInputPosition(
        Origin.PRODUCER.createPosition(batch.producerId(), batch.producerEpoch()),
        isSource ? batch.fingerprint() - batch.recordCount() : batch.baseSequence());
  }

  private static long estimateHeapBytes(Message message) {
    long byteCount = OBJECT_BYTES + getLength(message.key()) + getLength(message.value());
    for (Message.Header header : message.headers()) {
      byteCount += OBJECT_BYTES + header.name().length() + getLength(header.value());
    }
    return byteCount;
  }

  private static long getLength(@Nullable Bytes bytes) {
    return bytes == null ? 0 : bytes.length();
  }

  private static long computeChecksum(@Nullable Bytes bytes) {
    if (bytes == null) {
      return -1;
    }
    var checksum = new CRC32C();
    checksum.update(bytes.array(), bytes.offset(), bytes.length());
    return checksum.getValue();
  }

  /** Returns the number of records that it has offered at once. */
  private int openInput(Input input, ChainExecutor executor) {
    if (input instanceof Input.CallsEnded) {
      return 0; // The start of the block has offered them.
    }
    Bytes payload = input.payload();
    if (input instanceof Input.Slice slice) {
      long channel = Origin.SLICE.createPosition(slice.source().chain(), slice.source().shard());
      executor.setInputPosition(RecordPositions.derivePosition(channel, slice.sequence()), 0);
      handoffs.openSlice(payload, slice.version());
      return 0;
    }
    SourcePayload content =
        input instanceof Input.Produced produced ? SourcePayload.decode(produced.batch()) : null;
    if (content instanceof RedriveBatch replay) {
      executor.offerDeadLetters(replay.deadLetters());
      return replay.deadLetters().size();
    }
    if (content instanceof DiscardBatch discard) {
      executor.offerDiscards(discard.ids());
      return discard.ids().size();
    }
    if (content instanceof SourceBatch batch) {
      sender = batch.report();
      payload = batch.records();
    }
    if (payload.length() == 0) {
      return 0;
    }
    if (input instanceof Input.Produced produced) {
      setBatchPosition(produced.batch(), content instanceof SourceBatch, executor);
    }
    try {
      List<Message> decoded = batchDecoder.decodeBatch(payload);
      messages = decoded;
      nextMessageIndex = 0;
      messageCount = decoded.size();
      if (content == null
          && executor.tracksProducers()
          && !decoded.isEmpty()
          && input instanceof Input.Produced produced) {
        sender =
            BatchSender.Producer.of(
                produced.batch().getSenderId(), produced.isForwarded(), decoded);
      }
      if (decodeObserver != null) {
        decodeObserver.accept(decoded.stream().mapToLong(BlockReader::estimateHeapBytes).sum());
      }
    } catch (DecodingException e) {
      executor.rejectBatch(payload, e);
    }
    return 0;
  }
}
