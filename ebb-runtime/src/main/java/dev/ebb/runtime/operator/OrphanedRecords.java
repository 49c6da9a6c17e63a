package dev.ebb.runtime.operator;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageHistories;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.handoff.HandoffHeader;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.runtime.schema.HistoryDecoder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The dead letters of records whose handoff, input topic or combining stage a deploy has removed. A
 * version that has it again can replay them.
 */
final class OrphanedRecords {
  private static final String REMOVED_SOURCE_NAME = "removed input topic";
  private static final String HANDOFF_PREFIX = "handoff ";
  private static final String SOURCE_PREFIX = "input topic of chain ";
  private static final String VERSION_HEADER = "version";

  /** A decoded handoff. Its {@code key} is null unless the sender has selected it. */
  record Handoff(Edge edge, @Nullable Object key, Object record) {}

  private final ChainContext chain;

  OrphanedRecords(ChainContext chain) {
    this.chain = chain;
  }

  /** Returns the {@link RedriveHeader#input} of the handoffs of a link. */
  static String formatHandoffInput(int linkIndex) {
    return HANDOFF_PREFIX + linkIndex;
  }

  /** Returns the {@link RedriveHeader#input} of the messages of a chain's input topic. */
  static String formatSourceInput(int chainIndex) {
    return SOURCE_PREFIX + chainIndex;
  }

  static boolean isHandoff(RedriveHeader header) {
    return header.input().startsWith(HANDOFF_PREFIX);
  }

  static boolean isSourceMessage(RedriveHeader header) {
    return header.input().startsWith(SOURCE_PREFIX);
  }

  void addSourceMessage(Message message) {
    addMessage(REMOVED_SOURCE_NAME, formatSourceInput(chain.task.chain()), message);
  }

  void addUndecodableBatch(Bytes payload) {
    chain.deadLetters.addOrphanedRecord(REMOVED_SOURCE_NAME, new Message(null, payload), null);
  }

  /** {@code encoded} starts with its {@link HandoffHeader}. */
  void addHandoff(int linkIndex, Bytes encoded, int senderVersion) {
    Layout layout = chain.topology.layout();
    Layout.Link link = layout.links().get(linkIndex);
    if (TableCopy.carriesKeptRows(layout, link)) {
      return;
    }
    var message = new Message(null, encoded);
    // A row belongs to a copy that no later version uses.
    if (carriesRows(layout, link)) {
      chain.deadLetters.addOrphanedRecord(link.name(), message, null);
    } else {
      addMessage(
          link.name(),
          formatHandoffInput(linkIndex),
          message.withHeader(VERSION_HEADER, Integer.toString(senderVersion)));
    }
  }

  void addCombinedRecords(CombineBuffer buffer) {
    String stageName = buffer.getNameWithoutVersion();
    boolean hasLegacyForm = chain.topology.layout().hasLegacyForm(buffer.getMinVersion());
    for (Bytes record : buffer.records()) {
      chain.deadLetters.addOrphanedRecord(
          stageName,
          new Message(null, record),
          stageName.endsWith(CombineOperator.REJECTED_SUFFIX)
              ? null
              : id ->
                  new RedriveHeader(
                      id,
                      stageName,
                      /* input= */ "",
                      null,
                      buffer.schema(),
                      /* headerCount= */ 0,
                      null,
                      /* isTopic= */ false,
                      hasLegacyForm,
                      /* stateChoice= */ null));
    }
  }

  /** Decodes a dead letter of {@link #addHandoff}, or throws if this version lacks its link. */
  Handoff decodeHandoff(Message deadLetter) {
    Topology topology = chain.topology;
    int senderVersion =
        Integer.parseInt(
            Objects.requireNonNull(deadLetter.headers().getFirst().value()).decodeUtf8());
    var decoder = new Decoder(Objects.requireNonNull(deadLetter.value()));
    long header = decoder.readVarLong();
    var _ = HandoffHeader.readSendTime(header, decoder); // A replay counts as sent anew.
    int linkIndex = (int) HandoffHeader.getLinkIndex(header);
    Edge edge =
        topology.graph().listHandoffEdges().stream()
            .filter(each -> topology.getLinkIndex(each) == linkIndex)
            .findAny()
            .orElseThrow(chain.deadLetters::createOrphanError);
    KeyType<Object> keyType = edge.getKeyType();
    Object key =
        keyType == null || edge.input().keySelector() != null
            ? null
            : topology.layout().callInForm(senderVersion, () -> keyType.codec().decode(decoder));
    Object record =
        HistoryDecoder.forLink(topology.layout(), linkIndex, edge.input().codec())
            .decode(senderVersion, decoder);
    return new Handoff(edge, key, Objects.requireNonNull(record));
  }

  private void addMessage(String removedName, String input, Message message) {
    chain.deadLetters.addOrphanedRecord(
        removedName,
        message,
        id ->
            new RedriveHeader(
                id,
                removedName,
                input,
                null,
                null,
                message.headers().size(),
                null,
                /* isTopic= */ false));
  }

  private static boolean carriesRows(Layout layout, Layout.Link link) {
    return layout.stages().stream()
        .filter(StageHistories::isTable)
        .anyMatch(table -> link.name().equals(Edge.formatOutputName(table.name())));
  }
}
