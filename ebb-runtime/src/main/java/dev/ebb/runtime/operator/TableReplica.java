package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.TableUpdate;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.SelfDescribingCodec;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.graph.StageHistories;
import dev.ebb.runtime.keyed.KeyCodecs;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.compat.StateUpgrade;
import dev.ebb.runtime.schema.HistoryDecoder;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One task's copy of a table, as a read-only map. The store cannot list keys, so the entries are in
 * numbered slots without gaps, and each key refers to its slot.
 */
final class TableReplica extends AbstractMap<Object, Object> {
  static final String TABLE_PREFIX = "table/";

  /**
   * Replaces {@link #TABLE_PREFIX} in the table's own chain, whose tasks have only their own keys.
   */
  static final String OWN_ROWS_PREFIX = "table-rows/";

  private static final int SLOT_OVERHEAD_BYTES = 40;

  /** An encoded {@link TableUpdate}, and the version of the pipeline that encoded it. */
  record Slot(int version, byte[] update) {
    static final Codec<Slot> CODEC = Codecs.ofRecord(Slot.class);
  }

  /** The hash is the exclusive or of the slots' hashes, so it does not depend on their order. */
  record Summary(int slotCount, long highHash, long lowHash) {
    static final Summary EMPTY = new Summary(0, 0, 0);
    static final Codec<Summary> CODEC = new VersionedCodec<>("a table", 1, Summary.class);

    Summary toggleSlot(Slot slot, int countChange) {
      UUID hash = UUID.nameUUIDFromBytes(Slot.CODEC.toByteArray(slot));
      return new Summary(
          slotCount + countChange,
          highHash ^ hash.getMostSignificantBits(),
          lowHash ^ hash.getLeastSignificantBits());
    }
  }

  private final ChainContext chain;
  private final TaskState state;
  private final Codec<Object> declaredKeyCodec;
  private final Codec<Object> keyCodec;
  private final Codec<Object> updateCodec;
  private final HistoryDecoder<Object> updates;
  private final int indexTable;
  private final int slotTable;
  private final int summaryTable;

  /** What {@link #readContent} has so far, so that a wait for the store does not restart it. */
  private List<Slot> loadedSlots = new ArrayList<>();

  private long loadedBytes;
  private @Nullable Summary summary;

  TableReplica(ChainContext chain, Stage source) {
    this.chain = chain;
    state = chain.state;
    boolean isOwnChain = chain.topology.graph().getChainIndex(source) == chain.task.chain();
    declaredKeyCodec = Objects.requireNonNull(source.keyType()).codec();
    updateCodec =
        SelfDescribingCodec.enableWithin(Objects.requireNonNull(source.findTable()).updateCodec());
    updates =
        isOwnChain
            ? HistoryDecoder.forHistory(
                chain.topology.layout(),
                StageHistories.getRowHistory(chain.topology.layout(), source.name()),
                updateCodec)
            : HistoryDecoder.forLink(
                chain.topology.layout(), findLinkIndex(chain, source), updateCodec);
    // A copy that has missed updates is abandoned, since a missed deletion is never sent again.
    OptionalInt copyVersion =
        StageHistories.findCopyVersion(chain.topology.layout(), source.name(), chain.task.chain());
    Layout layout = chain.topology.layout();
    int firstVersion =
        copyVersion.orElseGet(
            () ->
                layout
                    .links()
                    .get(findLinkIndex(chain, source))
                    .records()
                    .revisions()
                    .getFirst()
                    .firstVersion());
    keyCodec =
        layout.hasLegacyForm(firstVersion)
            ? StateUpgrade.wrapIndexCodec(state, declaredKeyCodec, this::containsEncoding)
            : KeyCodecs.toCanonical(declaredKeyCodec);
    String suffix = copyVersion.isPresent() ? "-" + copyVersion.getAsInt() : "";
    String prefix = (isOwnChain ? OWN_ROWS_PREFIX : TABLE_PREFIX) + source.name();
    indexTable = state.openTable(prefix + "/indexes" + suffix);
    slotTable = state.openTable(prefix + "/slots" + suffix);
    summaryTable = state.openTable(prefix + "/summary" + suffix);
  }

  @Override
  public @Nullable Object get(Object key) {
    Integer index = selectKey(key).get(Codecs.INT);
    return index == null ? null : decodeSlot(readSlot(index)).value();
  }

  @Override
  public boolean containsKey(Object key) {
    return selectKey(key).get(Codecs.INT) != null;
  }

  @Override
  public int size() {
    return getSummary().slotCount;
  }

  @Override
  public Set<Map.Entry<Object, Object>> entrySet() {
    return readContent().entrySet();
  }

  UUID getContentHash() {
    Summary current = getSummary();
    return new UUID(current.highHash, current.lowHash);
  }

  /** Returns the entries in an order that is the same in all copies. */
  Map<Object, Object> readContent() {
    Summary expected = getSummary();
    while (loadedSlots.size() < expected.slotCount) {
      loadedSlots.add(readSlot(loadedSlots.size()));
      loadedBytes += SLOT_OVERHEAD_BYTES + loadedSlots.getLast().update.length;
    }
    List<Slot> slots =
        loadedSlots.stream().sorted(Comparator.comparing(Slot::update, Arrays::compare)).toList();
    releaseLoadedSlots();
    var content = new LinkedHashMap<Object, Object>();
    Summary actual = Summary.EMPTY;
    for (Slot slot : slots) {
      TableUpdate update = decodeSlot(slot);
      content.put(update.key(), Objects.requireNonNull(update.value()));
      actual = actual.toggleSlot(slot, 1);
    }
    // A speculative run may see a mix of two contents, which must not get into a shared view.
    if (!actual.equals(expected)) {
      throw new IllegalStateException("a table has changed while it was read");
    }
    return Collections.unmodifiableMap(content);
  }

  void applyUpdate(TableUpdate update) {
    Summary updated = getSummary();
    Integer oldIndex = selectKey(update.key()).get(Codecs.INT);
    if (oldIndex != null) {
      updated = updated.toggleSlot(readSlot(oldIndex), -1);
    }
    if (update.value() != null) {
      var slot = new Slot(chain.topology.getVersion(), updateCodec.toByteArray(update));
      writeSlot(oldIndex == null ? updated.slotCount : oldIndex, update.key(), slot);
      updated = updated.toggleSlot(slot, 1);
    } else if (oldIndex != null) {
      Slot last = readSlot(updated.slotCount);
      writeSlot(
          oldIndex,
          chain
              .topology
              .layout()
              .callInForm(last.version, () -> declaredKeyCodec.fromByteArray(last.update)),
          last);
      selectSlot(updated.slotCount).remove();
      selectKey(update.key()).remove();
    }
    state.beginKey(summaryTable);
    state.put(Summary.CODEC, updated);
    state.getStore().commit();
    summary = updated;
    releaseLoadedSlots();
  }

  /** Returns the heap of what an unfinished {@link #readContent} has read. */
  long getLoadedBytes() {
    return loadedBytes;
  }

  /** Abandons an unfinished {@link #readContent}, as when another task has derived the view. */
  void releaseLoadedSlots() {
    if (!loadedSlots.isEmpty()) {
      loadedSlots = new ArrayList<>();
      loadedBytes = 0;
    }
  }

  private static int findLinkIndex(ChainContext chain, Stage source) {
    StageGraph graph = chain.topology.graph();
    return graph.getEdges().stream()
        .filter(
            edge ->
                edge.upstream().index() == source.index()
                    && graph.getChainIndex(edge.target()) == chain.task.chain())
        .mapToInt(chain.topology::getLinkIndex)
        .findAny()
        .orElseThrow();
  }

  private Summary getSummary() {
    if (summary == null || chain.isSpeculative) {
      state.beginKey(summaryTable);
      summary = state.getOrDefault(Summary.CODEC, Summary.EMPTY);
    }
    return summary;
  }

  TableUpdate decodeSlot(Slot slot) {
    return (TableUpdate) updates.decode(slot.version, new Decoder(Bytes.wrap(slot.update)));
  }

  Slot readSlot(int index) {
    return selectSlot(index).getExisting(Slot.CODEC);
  }

  private void writeSlot(int index, Object key, Slot slot) {
    selectSlot(index).put(Slot.CODEC, slot);
    selectKey(key).put(Codecs.INT, index);
  }

  private TaskState selectKey(Object key) {
    keyCodec.encode(key, state.beginKey(indexTable));
    return state;
  }

  private boolean containsEncoding(Bytes encoding) {
    var key = new Encoder();
    key.writeVarLong(indexTable);
    key.writeRaw(encoding.array(), encoding.offset(), encoding.length());
    return state.getStore().get(key, new Encoder());
  }

  private TaskState selectSlot(int index) {
    state.beginKey(slotTable).writeVarLong(index);
    return state;
  }
}
