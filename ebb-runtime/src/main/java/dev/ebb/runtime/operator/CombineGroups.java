package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.call.Call;
import dev.ebb.runtime.call.CallSite;
import dev.ebb.runtime.call.RecordPositions;
import dev.ebb.runtime.graph.Edge;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The merged records of a combining stage. At the end of a block each changed one is encoded, and
 * replaced by its decoded copy. So a snapshot runs no user code, and a task that continues holds
 * exactly what a task that restores the snapshot holds.
 */
final class CombineGroups implements CallSite {
  static final class Group {
    Object record;

    /** The position of the first record. It is valid only in the block that merged that record. */
    final long firstPosition;

    boolean isNewInBlock;

    /** Null while {@link #record} may differ from its decoded copy. */
    @Nullable Bytes encoded;

    /** That of all merged records, if the stage leads to an outside call. */
    @Nullable RecordOrigin origin;

    @Nullable Object key;
    private int keyHash;
    private boolean isRejected;

    Group(Object record, long firstPosition, @Nullable RecordOrigin origin) {
      this.record = record;
      this.origin = origin;
      this.firstPosition = firstPosition;
    }

    void finishMerge(@Nullable Object merged, @Nullable RecordOrigin addedOrigin) {
      record = Objects.requireNonNull(merged, "the merged record is null");
      if (addedOrigin != null) {
        origin = origin == null ? addedOrigin : origin.mergeWith(addedOrigin);
      }
    }
  }

  private static final int RECENT_GROUP_COUNT = 512;

  private final ChainContext chain;
  private final Operator operator;
  private final Stage.Combine combine;
  private final Edge edge;
  private final Codec<Object> codec;
  private final Map<@Nullable Object, Group> groupsByKey = new LinkedHashMap<>();

  /** A direct-mapped cache of {@link #groupsByKey}. */
  private final @Nullable Group[] recentGroups = new Group[RECENT_GROUP_COUNT];

  private boolean hasChanges;
  private boolean hasStaleKeys;
  private @Nullable Group currentGroup;
  private long currentPosition;
  private long callNumber;

  CombineGroups(ChainContext chain, Operator operator, Stage.Combine combine) {
    this.chain = chain;
    this.operator = operator;
    this.combine = combine;
    edge =
        chain.topology.graph().getEdges().stream()
            .filter(input -> input.target().index() == operator.stage.index())
            .findFirst()
            .orElseThrow();
    codec = edge.input().codec();
  }

  Collection<Group> getGroups() {
    return groupsByKey.values();
  }

  /** Returns whether a group lacks its encoded form. */
  boolean hasChanges() {
    return hasChanges;
  }

  void clear() {
    groupsByKey.clear();
    Arrays.fill(recentGroups, null);
    hasChanges = false;
  }

  /** Returns a group whose key may have {@code keyHash}, or null if a search is needed. */
  @Nullable Group findRecentGroup(int keyHash) {
    return recentGroups[getRecentIndex(keyHash)];
  }

  @Nullable Group findGroup(@Nullable Object key) {
    Group group = groupsByKey.get(key);
    if (group != null) {
      recentGroups[getRecentIndex(group.keyHash)] = group;
    }
    return group;
  }

  /** Starts the group of the input {@code record} at {@code position}. */
  void addNewGroup(
      @Nullable Object key, Object record, long position, @Nullable RecordOrigin origin) {
    var group = new Group(record, position, origin);
    group.isNewInBlock = true;
    insertGroup(key, group);
  }

  /** Precedes the merger's call, which may mutate the group's record before it throws. */
  void beginMerge(Group group) {
    hasChanges = true;
    if (group.encoded != null) {
      group.encoded = null;
    }
  }

  /** Adds a snapshot's record. {@code encoded} is null if it has been converted. */
  void addRestoredRecord(Object record, @Nullable Bytes encoded, @Nullable RecordOrigin origin) {
    var group = new Group(record, 0, origin);
    group.encoded = encoded;
    addGroup(combine.groupSelector().apply(record), group);
  }

  /**
   * Encodes the changed groups. One whose codec or selector fails becomes a dead letter.
   *
   * @param bufferPosition names the groups of earlier blocks, together with their indexes
   */
  void encodeChangedGroups(long bufferPosition) {
    chain.guard.enterSite(this);
    callNumber = 0;
    while (hasChanges) {
      hasChanges = false;
      runCalls(getGroups(), bufferPosition, /* skipsEncoded= */ true, this::encodeGroup);
      if (hasStaleKeys) {
        // A merger has changed a record's group, and a restore would select that group too.
        hasStaleKeys = false;
        Arrays.fill(recentGroups, null);
        List<Group> groups = getGroups().stream().filter(group -> !group.isRejected).toList();
        groupsByKey.clear();
        runCalls(
            groups, bufferPosition, /* skipsEncoded= */ false, group -> addGroup(group.key, group));
      }
      if (getGroups().removeIf(group -> group.isRejected)) {
        Arrays.fill(recentGroups, null);
      }
    }
    getGroups().forEach(group -> group.isNewInBlock = false);
  }

  /** Returns the position of {@code group}, which has {@code index} in the buffer. */
  static long getPosition(Group group, long bufferPosition, int index) {
    return group.isNewInBlock
        ? group.firstPosition
        : RecordPositions.derivePosition(bufferPosition, index);
  }

  @Override
  public Stage getTargetStage() {
    return operator.stage;
  }

  @Override
  public int getSiteId() {
    return Kind.COMBINE_GROUPS.getSiteId(operator.stage.index());
  }

  @Override
  public long getCallNumber() {
    return callNumber;
  }

  @Override
  public @Nullable Call describeCall() {
    Group group = currentGroup;
    return group == null
        ? null
        : Call.create(this, operator.stage.name(), null, group.record, currentPosition);
  }

  private void runCalls(
      Collection<Group> groups, long bufferPosition, boolean skipsEncoded, Consumer<Group> call) {
    int index = 0;
    for (Group group : groups) {
      if (group.encoded == null || !skipsEncoded) {
        currentGroup = group;
        currentPosition = getPosition(group, bufferPosition, index);
        runCall(group, call);
        callNumber++;
      }
      index++;
    }
    currentGroup = null;
  }

  private void runCall(Group group, Consumer<Group> call) {
    try {
      chain.checkCall(this);
      call.accept(group);
    } catch (Exception | AssertionError e) {
      group.isRejected = true;
      operator.rejectInput(edge, null, group.record, e);
    } catch (StackOverflowError e) {
      chain.handleOverflow(this, e, () -> runCall(group, call));
    }
  }

  private void encodeGroup(Group group) {
    Encoder encoder = chain.beginRecord();
    codec.encode(group.record, encoder);
    Bytes encoded = Bytes.wrap(encoder.toByteArray());
    Object copy = Objects.requireNonNull(codec.decode(new Decoder(encoded)));
    Object key = combine.groupSelector().apply(copy);
    hasStaleKeys |= Objects.hashCode(key) != group.keyHash || !Objects.equals(key, group.key);
    group.key = key;
    group.record = copy;
    group.encoded = encoded;
  }

  private void addGroup(@Nullable Object key, Group added) {
    Group existing = groupsByKey.get(key);
    if (existing == null) {
      insertGroup(key, added);
    } else {
      beginMerge(existing);
      existing.finishMerge(combine.merger().apply(existing.record, added.record), added.origin);
    }
  }

  private void insertGroup(@Nullable Object key, Group group) {
    group.key = key;
    group.keyHash = Objects.hashCode(key);
    groupsByKey.put(key, group);
    hasChanges |= group.encoded == null;
  }

  private static int getRecentIndex(int keyHash) {
    return (keyHash ^ keyHash >>> Short.SIZE) & (RECENT_GROUP_COUNT - 1);
  }
}
