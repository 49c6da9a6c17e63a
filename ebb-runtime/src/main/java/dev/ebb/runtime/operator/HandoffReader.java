package dev.ebb.runtime.operator;

import dev.ebb.api.KeyType;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.CellCodec;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Lazy;
import dev.ebb.api.codec.Schema;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.call.Call;
import dev.ebb.runtime.call.CallSite;
import dev.ebb.runtime.eventtime.SendTime;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.handoff.HandoffHeader;
import dev.ebb.runtime.handoff.HandoffRun;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.packing.CellBuffer;
import dev.ebb.runtime.schema.HistoryDecoder;
import dev.ebb.runtime.schema.SchemaConversion;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes the handoffs of one link, and gives them to the stage that reads it. */
final class HandoffReader implements CallSite {
  private final ChainContext chain;
  private final Edge edge;
  private final Operator target;
  private final Partitioner partitioner;
  private final @Nullable KeyType<Object> keyType;
  private final @Nullable Function<Object, Object> keySelector;
  private final Codec<Object> codec;
  private final Lazy<CellCodec> cellCodec;
  private final int version;
  private final int linkIndex;
  private final HistoryDecoder<Object> earlierRecords;
  private final Decoder decoder;
  private long callNumber;

  // The current record.
  private byte[] array = Bytes.EMPTY.array();
  private int offset;
  private int length;
  private long position;
  private @Nullable RecordOrigin origin;

  HandoffReader(
      ChainContext chain, Edge edge, Operator target, Partitioner partitioner, int linkIndex) {
    this.chain = chain;
    decoder = chain.state.getBuffers().createDecoder();
    this.edge = edge;
    this.target = target;
    this.partitioner = partitioner;
    this.linkIndex = linkIndex;
    keyType = edge.getKeyType();
    keySelector = edge.input().keySelector();
    codec = edge.input().codec();
    cellCodec = new Lazy<>(() -> CellCodec.of(codec));
    version = chain.topology.getVersion();
    earlierRecords = HistoryDecoder.forLink(chain.topology.layout(), linkIndex, codec);
  }

  Operator getTarget() {
    return target;
  }

  @Override
  public Stage getTargetStage() {
    return edge.target();
  }

  @Override
  public int getSiteId() {
    return Kind.HANDOFF_READER.getSiteId(edge.id());
  }

  @Override
  public long getCallNumber() {
    return callNumber;
  }

  @Override
  public Call describeCall() {
    return Call.create(this, edge.target().name(), null, null, position);
  }

  void beginBlock() {
    callNumber = 0;
  }

  void finishBlock() {
    array = Bytes.EMPTY.array();
  }

  @SuppressWarnings("ReferenceEquality")
  void readRecord(
      byte[] source,
      int sourceOffset,
      int sourceLength,
      int senderVersion,
      long recordPosition,
      @Nullable RecordOrigin recordOrigin) {
    if (array != source) {
      array = source; // The store costs a write barrier.
    }
    offset = sourceOffset;
    length = sourceLength;
    position = recordPosition;
    origin = recordOrigin;
    chain.guard.enterSite(this);
    try {
      decodeRecord(senderVersion);
    } catch (StackOverflowError e) {
      chain.handleOverflow(this, e, () -> decodeRecord(senderVersion));
    } finally {
      callNumber++;
    }
  }

  /**
   * Reads up to {@code maxCount} of {@code handoffs} while they are this link's and need nothing
   * but their codec and the key selector. Returns their number. It stops before one that fails,
   * which {@link #readRecord} then handles.
   */
  int readEncoded(Decoder handoffs, int senderVersion, int maxCount) {
    Function<Object, Object> selector = keySelector;
    if (selector == null || !canReadDirectly(senderVersion)) {
      return 0;
    }
    chain.guard.enterSite(this);
    Bytes start = handoffs.readRaw(0);
    int endOffset = start.offset() + handoffs.getRemaining();
    int nextOffset = start.offset();
    int count = 0;
    Decoder input = decoder;
    BatchKeys keys = chain.getKeys();
    for (; count < maxCount && nextOffset < endOffset; count++) {
      input.reset(start.array(), nextOffset, endOffset - nextOffset);
      int recordLength = input.readLength();
      int recordOffset = input.advance(0);
      input.reset(start.array(), recordOffset, recordLength);
      position = chain.peekInputPosition();
      Object record;
      Object key;
      try {
        long header = input.readVarLong();
        if (header != HandoffHeader.ofRecord(linkIndex)
            && (header != HandoffHeader.addSendTime(HandoffHeader.ofRecord(linkIndex))
                || !chain.sendTimes.isSimultaneous(SendTime.decode(input)))) {
          break;
        }
        record = Objects.requireNonNull(codec.decode(input));
        key = Objects.requireNonNull(selector.apply(record));
      } catch (Exception | AssertionError | StackOverflowError _) {
        break;
      }
      target.getInputs().add(record, keys.add(key), chain.takeInputPosition(), edge);
      callNumber++;
      nextOffset = recordOffset + recordLength;
    }
    handoffs.advance(nextOffset - start.offset());
    return count;
  }

  /** Like {@link #readEncoded}, for the next records of {@code run}, which are in {@code rows}. */
  int readRows(HandoffRun run, CellBuffer rows, int senderVersion, int maxCount) {
    if (!canReadDirectly(senderVersion)) {
      return 0;
    }
    CellCodec cells = cellCodec.get();
    if (!cells.layout().getDescriptor().equals(run.getForm().layout().getDescriptor())) {
      return 0;
    }
    chain.guard.enterSite(this);
    Function<Object, Object> selector = keySelector;
    int firstIndex = run.getNextIndex();
    int count = 0;
    for (int endCount = Math.min(maxCount, run.countRemaining()); count < endCount; count++) {
      position = chain.peekInputPosition();
      Object record;
      Object key;
      try {
        record = Objects.requireNonNull(rows.readRow(cells, firstIndex + count));
        key = selector == null ? null : Objects.requireNonNull(selector.apply(record));
      } catch (Exception | AssertionError | StackOverflowError _) {
        break;
      }
      int keyIndex = key == null ? BatchKeys.NO_KEY : chain.getKeys().add(key);
      target.getInputs().add(record, keyIndex, chain.takeInputPosition(), edge);
      callNumber++;
    }
    run.skipRecords(count);
    return count;
  }

  /**
   * Writes the record that {@link #readRecord} has failed on as a replayable dead letter, in its
   * sender's encoding. Returns false if the end of the record's key is unknown.
   */
  boolean tryRejectRecord(int senderVersion, Throwable cause) {
    Layout layout = chain.topology.layout();
    var encoded = new Bytes(array, offset, length);
    return layout.callInForm(
        senderVersion,
        () -> {
          boolean hasKey = keyType != null && keySelector == null;
          OptionalInt keyLength =
              hasKey
                  ? SchemaConversion.measureValue(
                      Objects.requireNonNull(keyType).codec().getSchema(), encoded)
                  : OptionalInt.of(0);
          if (keyLength.isPresent()) {
            var parts = new Decoder(encoded);
            Bytes key = hasKey ? parts.readRaw(keyLength.getAsInt()) : null;
            Schema schema = layout.links().get(linkIndex).records().getSchema(senderVersion);
            target.rejectInput(
                new DeadLetters.EncodedRecord(
                    edge, key, schema, parts.readRaw(parts.getRemaining())),
                cause);
          }
          return keyLength.isPresent();
        });
  }

  private boolean canReadDirectly(int senderVersion) {
    return senderVersion == version
        && (keyType == null) == (keySelector == null)
        && chain.keyObserver == null
        && !chain.guard.hasSkips();
  }

  private void decodeRecord(int senderVersion) {
    if (target instanceof LookupOperator lookup && edge.isBroadcast()) {
      if (lookup.getCopy().isObsolete(senderVersion)) {
        return;
      }
      if (length == 0) {
        target.getInputs().add(CopyLoad.EndOfRows.ANONYMOUS, BatchKeys.NO_KEY, position, edge);
        return;
      }
    }
    chain.checkCall(this);
    decoder.reset(array, offset, length);
    // Selecting a key again costs less than sending and logging it.
    Object key =
        keyType == null || keySelector != null ? null : decodeKey(keyType.codec(), senderVersion);
    Object record =
        Objects.requireNonNull(
            senderVersion == version
                ? codec.decode(decoder)
                : earlierRecords.decode(senderVersion, decoder));
    if (keySelector != null) {
      if (senderVersion != version) {
        rerouteRecord(record, senderVersion);
        return;
      }
      key = Objects.requireNonNull(keySelector.apply(record));
      chain.reportKey(edge, key);
    }
    target
        .getInputs()
        .add(
            record,
            key == null ? BatchKeys.NO_KEY : chain.getKeys().add(key),
            position,
            edge,
            origin);
  }

  private Object decodeKey(Codec<Object> keyCodec, int senderVersion) {
    return senderVersion == version
        ? keyCodec.decode(decoder)
        : chain.topology.layout().callInForm(senderVersion, () -> keyCodec.decode(decoder));
  }

  void readEndOfRows(Decoder handoff, int senderVersion, long endPosition) {
    if (target instanceof LookupOperator lookup && !lookup.getCopy().isObsolete(senderVersion)) {
      target
          .getInputs()
          .add(CopyLoad.EndOfRows.CODEC.decode(handoff), BatchKeys.NO_KEY, endPosition, edge);
    }
  }

  /** The sender's version may have selected another key, and thus another task. */
  private void rerouteRecord(Object record, int senderVersion) {
    try {
      Object senderKey =
          chain
              .topology
              .layout()
              .<@Nullable Object>callInForm(
                  senderVersion, () -> findSenderKey(record, senderVersion));
      if (senderKey == null || !chain.ownsKey(Objects.requireNonNull(keyType), senderKey)) {
        partitioner.routeRecord(record, BatchKeys.NO_KEY, position, origin);
      } else {
        target.getInputs().add(record, chain.getKeys().add(senderKey), position, edge, origin);
      }
    } catch (Exception | AssertionError e) {
      target.rejectInput(edge, null, record, e);
    }
  }

  /**
   * Returns the sender's key if the record must keep it: the task of its new key may have closed
   * its window. A watermark does not wait for a record that is forwarded.
   */
  private @Nullable Object findSenderKey(Object record, int senderVersion) {
    Topology sender = chain.senderVersions.apply(senderVersion);
    KeyType<Object> ownKeyType = Objects.requireNonNull(keyType);
    if (sender == null
        || !chain.topology.graph().carriesEventTime(edge)
        || chain.ownsKey(ownKeyType, Objects.requireNonNull(keySelector).apply(record))) {
      return null;
    }
    for (Edge sent : sender.graph().listHandoffEdges()) {
      Function<Object, Object> selector = sent.input().keySelector();
      if (selector != null && sender.getLinkIndex(sent) == linkIndex) {
        decoder.reset(array, offset, length);
        try (var _ = sender.enterClassLoader()) {
          Object key =
              sender
                  .layout()
                  .codecRules()
                  .call(() -> selector.apply(sent.input().codec().decode(decoder)));
          // The versions have different classes, but a key's encoding cannot change.
          return ownKeyType
              .codec()
              .fromByteArray(Objects.requireNonNull(sent.getKeyType()).codec().toByteArray(key));
        }
      }
    }
    return null;
  }
}
