package dev.ebb.runtime.keyed;

import static dev.ebb.runtime.keyed.TreeNode.NO_ID;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.ScratchBuffers;
import dev.ebb.state.StateUnavailableException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree of bytes for the current key, with one cursor. The root is in the entry that the key
 * alone names, so a small tree is one entry. Other nodes and large values have numbered entries.
 *
 * <p>The first cell of an inner node also covers all lower keys. Nodes are removed once they are
 * empty, and never merged, which suits trees that grow at one end and shrink at the other.
 */
final class StoredTree {
  /** A cell's length must fit in 16 bits. */
  static final int MAX_KEY_BYTES = 32 << 10;

  /** A write copies its leaf and the root, so nodes are small. */
  private static final int MAX_NODE_BYTES = 1024;

  private static final int MAX_INLINE_VALUE_BYTES = 256;

  /** Keeps the height logarithmic if keys are long. */
  private static final int MIN_SPLIT_CELL_COUNT = 4;

  private static final int SECTION = 0;
  private static final long NO_TRANSACTION = -1;

  private final KeyedTable table;
  private final Decoder decoder;
  private final Encoder scratch;
  private final Encoder encodedNode;
  private final Encoder largeValue;
  private final TreeNode root;

  /** The nodes from the root to the cursor's leaf, which a call's next operation reuses. */
  private final List<TreeNode> path = new ArrayList<>();

  private int leafDepth;
  private int size;
  private long nextId;
  private long transactionNumber = NO_TRANSACTION;
  private long operationNumber;

  StoredTree(KeyedTable table) {
    this.table = table;
    ScratchBuffers buffers = table.state().getBuffers();
    root = new TreeNode(buffers);
    path.add(root);
    decoder = buffers.createDecoder();
    scratch = buffers.createEncoder();
    encodedNode = buffers.createEncoder();
    largeValue = buffers.createEncoder();
  }

  int getSize() {
    readRoot();
    return size;
  }

  /**
   * Moves the cursor to the first cell above {@code key}, or at it if {@code isInclusive}. Returns
   * false if there is none.
   */
  boolean seekForward(Bytes key, boolean isInclusive) {
    descendTo(key, isInclusive);
    return moveCursor(0);
  }

  /** Like {@link #seekForward}, for the last cell below {@code key}. Null is above all keys. */
  boolean seekBackward(@Nullable Bytes key, boolean isInclusive) {
    descendTo(key, !isInclusive);
    return moveCursor(-1);
  }

  /** Returns whether the tree has {@code key}, at which the cursor then is. */
  boolean seekExact(Bytes key) {
    descendTo(key, /* isInclusive= */ true);
    TreeNode leaf = getLeaf();
    return leaf.cursor < leaf.getCellCount() && leaf.compareKey(leaf.cursor, key) == 0;
  }

  /** Returns false if the cursor was at the last cell. */
  boolean seekNext() {
    return moveCursor(1);
  }

  boolean isBelow(Bytes key) {
    return getLeaf().compareKey(getLeaf().cursor, key) < 0;
  }

  /** Returns a view that is valid until the next operation. */
  Bytes getKey() {
    return getLeaf().getKey(getLeaf().cursor);
  }

  /** Returns a view that is valid until the next operation. */
  Bytes getValue() {
    TreeNode leaf = getLeaf();
    long id = leaf.getReferencedId(leaf.cursor);
    if (id == NO_ID) {
      return leaf.getValue(leaf.cursor);
    }
    readEntry(leafDepth, largeValue);
    return largeValue.asBytes();
  }

  void put(Bytes key, Bytes value) {
    boolean isPresent = seekExact(key);
    TreeNode leaf = getLeaf();
    int end = leaf.cursor + (isPresent ? 1 : 0);
    removeLargeValues(end);
    scratch.clear();
    if (value.length() <= MAX_INLINE_VALUE_BYTES) {
      TreeNode.appendValueCell(key, value, scratch);
    } else {
      TreeNode.appendReferenceCell(key, addEntry(value), scratch);
    }
    leaf.removeCells(leaf.cursor, end);
    leaf.insertCell(leaf.cursor, scratch.asBytes());
    size += isPresent ? 0 : 1;
    writeGrownPath();
    writeRoot();
  }

  void remove(Bytes key) {
    if (seekExact(key)) {
      removeCells(getLeaf().cursor + 1);
      writeRoot();
    }
  }

  /** {@code toKey} is exclusive, and null is above all keys. */
  void removeRange(Bytes fromKey, @Nullable Bytes toKey) {
    int oldSize = getSize();
    while (seekForward(fromKey, /* isInclusive= */ true) && (toKey == null || isBelow(toKey))) {
      TreeNode leaf = getLeaf();
      int cellCount = leaf.getCellCount();
      int end =
          toKey == null
              ? cellCount
              : leaf.findCell(leaf.cursor + 1, toKey, /* isInclusive= */ true);
      removeCells(end);
      if (end < cellCount) {
        break;
      }
    }
    if (size != oldSize) {
      writeRoot();
    }
  }

  private TreeNode getLeaf() {
    return leafDepth == 0 ? root : path.get(leafDepth);
  }

  private void readRoot() {
    BatchKeys keys = table.keys();
    long previousNumber = operationNumber;
    operationNumber = keys.countMapOperation();
    if (operationNumber == previousNumber + 1 && transactionNumber == keys.getTransactionNumber()) {
      return;
    }
    transactionNumber = NO_TRANSACTION;
    clearCachedPath();
    if (table.select().readInto(root.entry)) {
      decoder.reset(root.entry.getArray(), 0, root.entry.getSize());
      size = (int) decoder.readVarLong();
      nextId = decoder.readVarLong();
      leafDepth = decoder.readByte();
      root.indexCells(root.entry.getSize() - decoder.getRemaining());
    } else {
      size = 0;
      nextId = 0;
      leafDepth = 0;
      root.clear();
    }
    transactionNumber = keys.getTransactionNumber();
  }

  private void writeRoot() {
    if (size == 0) {
      table.select().remove();
      return;
    }
    scratch.clear();
    scratch.writeVarLong(size);
    scratch.writeVarLong(nextId);
    scratch.writeByte(leafDepth);
    root.encodeCells(0, root.getCellCount(), scratch);
    table.select().putRaw(scratch.asBytes());
  }

  private void clearCachedPath() {
    for (int depth = 1; depth < path.size(); depth++) {
      path.get(depth).id = NO_ID;
    }
  }

  /** Puts the leaf's cursor where {@link TreeNode#findCell} points, which may be its end. */
  private void descendTo(@Nullable Bytes key, boolean isInclusive) {
    readRoot();
    TreeNode node = root;
    for (int depth = 0; depth < leafDepth; depth++) {
      node.cursor =
          (key == null ? node.getCellCount() : node.findCell(1, key, /* isInclusive= */ false)) - 1;
      node = readChild(depth);
    }
    node.cursor = key == null ? node.getCellCount() : node.findCell(0, key, isInclusive);
  }

  /** Moves the cursor by -1, 0 or 1, also to the adjacent leaf, and returns false at an end. */
  private boolean moveCursor(int distance) {
    int depth = leafDepth;
    TreeNode node = getLeaf();
    node.cursor += distance;
    while (node.cursor < 0 || node.cursor >= node.getCellCount()) {
      if (depth == 0) {
        return false;
      }
      node = path.get(--depth);
      node.cursor += distance < 0 ? -1 : 1;
    }
    for (; depth < leafDepth; depth++) {
      node = readChild(depth);
      node.cursor = distance < 0 ? node.getCellCount() - 1 : 0;
    }
    return true;
  }

  private TreeNode readChild(int parentDepth) {
    if (path.size() == parentDepth + 1) {
      path.add(new TreeNode(table.state().getBuffers()));
    }
    TreeNode parent = path.get(parentDepth);
    TreeNode child = path.get(parentDepth + 1);
    long id = parent.getReferencedId(parent.cursor);
    if (child.id != id) {
      child.id = NO_ID;
      readEntry(parentDepth, child.entry);
      child.indexCells(0);
      child.id = id;
    }
    return child;
  }

  /**
   * Reads the entry that the path's node at {@code depth} refers to at its cursor. A miss restarts
   * the call, so it also requests the adjacent entries of that level.
   */
  private void readEntry(int depth, Encoder target) {
    table.countElementRead();
    TreeNode node = path.get(depth);
    try {
      readExistingEntry(node.getReferencedId(node.cursor), target);
    } catch (StateUnavailableException e) {
      long window = 4 * table.getReadWindow();
      if (window > 0 && !e.isCacheFull()) {
        requestAdjacentEntries(e, depth, window);
      }
      throw e;
    }
  }

  private void readExistingEntry(long id, Encoder target) {
    if (!selectEntry(id).readInto(target)) {
      throw new IllegalStateException("entry " + id + " of a sorted map is absent");
    }
  }

  /**
   * Requests up to {@code window} entries on each side of the one that {@link #readEntry} has
   * missed, or else the nodes that refer to them. Nodes and large values share their ids, so a
   * range of ids would load values that a removal never reads.
   */
  private void requestAdjacentEntries(
      StateUnavailableException miss, int missedDepth, long window) {
    var neighbor = new TreeNode(table.state().getBuffers());
    LongList earlier = LongList.of();
    LongList later = LongList.of();
    for (int depth = 0; depth <= missedDepth; depth++) {
      TreeNode node = path.get(depth);
      var nextEarlier = new LongArrayList();
      var nextLater = new LongArrayList();
      // A split leaves at least two cells in each node.
      long maxCount = (window >> (missedDepth - depth)) + 1;
      try {
        addReferencedIds(node, node.cursor - 1, -1, earlier, neighbor, maxCount, nextEarlier);
        addReferencedIds(node, node.cursor + 1, 1, later, neighbor, maxCount, nextLater);
      } catch (StateUnavailableException _) {
        break;
      }
      earlier = nextEarlier;
      later = nextLater;
    }
    table.requestEntries(
        miss, SECTION, LongStream.concat(earlier.longStream(), later.longStream()).toArray());
  }

  /**
   * Adds up to {@code maxCount} ids to {@code target}: those of the cells of {@code first} from
   * {@code firstCell} on in the direction of {@code step}, and then those of the nodes {@code
   * nextIds}, which it reads into {@code neighbor}.
   */
  private void addReferencedIds(
      TreeNode first,
      int firstCell,
      int step,
      LongList nextIds,
      TreeNode neighbor,
      long maxCount,
      LongList target) {
    first.addReferencedIds(firstCell, step, maxCount, target);
    for (int index = 0; index < nextIds.size() && target.size() < maxCount; index++) {
      readExistingEntry(nextIds.getLong(index), neighbor.entry);
      neighbor.indexCells(0);
      neighbor.addReferencedIds(step > 0 ? 0 : neighbor.getCellCount() - 1, step, maxCount, target);
    }
  }

  /**
   * Splits the overfull nodes of the path, and writes those that have changed, but not the root.
   */
  private void writeGrownPath() {
    for (int depth = leafDepth; depth > 0; depth--) {
      TreeNode node = path.get(depth);
      if (!isOverfull(node)) {
        writeNode(node);
        return;
      }
      Bytes siblingCell = splitNode(node);
      writeNode(node);
      TreeNode parent = path.get(depth - 1);
      parent.cursor++;
      parent.insertCell(parent.cursor, siblingCell);
    }
    if (isOverfull(root)) {
      Bytes siblingCell = splitNode(root);
      long lowerId = addEntry(encodeNode(root, 0));
      root.clear();
      root.insertCell(0, siblingCell);
      scratch.clear();
      TreeNode.appendReferenceCell(Bytes.EMPTY, lowerId, scratch);
      root.insertCell(0, scratch.asBytes());
      leafDepth++;
      clearCachedPath();
    }
  }

  private static boolean isOverfull(TreeNode node) {
    return node.getCellCount() >= MIN_SPLIT_CELL_COUNT && node.getCellBytes() > MAX_NODE_BYTES;
  }

  /** Moves the upper cells to a new node, and returns the cell that refers to it. */
  private Bytes splitNode(TreeNode node) {
    int cellCount = node.getCellCount();
    // Ascending insertions would leave each node half empty.
    int firstMoved = node.cursor == cellCount - 1 ? cellCount - 2 : cellCount / 2;
    scratch.clear();
    TreeNode.appendReferenceCell(
        node.getKey(firstMoved), addEntry(encodeNode(node, firstMoved)), scratch);
    node.removeCells(firstMoved, cellCount);
    return scratch.asBytes();
  }

  /** Removes the leaf's cells from the cursor up to {@code end}, and does not write the root. */
  private void removeCells(int end) {
    TreeNode node = getLeaf();
    removeLargeValues(end);
    size -= end - node.cursor;
    node.removeCells(node.cursor, end);
    int depth = leafDepth;
    while (depth > 0 && node.getCellCount() == 0) {
      selectEntry(node.id).remove();
      node = path.get(--depth);
      node.removeCells(node.cursor, node.cursor + 1);
    }
    if (depth > 0) {
      writeNode(node);
    }
    for (; leafDepth > 0 && root.getCellCount() == 1; leafDepth--) {
      root.cursor = 0;
      TreeNode child = readChild(0);
      root.clear();
      child.encodeCells(0, child.getCellCount(), root.entry);
      root.indexCells(0);
      selectEntry(child.id).remove();
      clearCachedPath();
    }
  }

  private void removeLargeValues(int end) {
    TreeNode leaf = getLeaf();
    for (int cell = leaf.cursor; cell < end; cell++) {
      long id = leaf.getReferencedId(cell);
      if (id != NO_ID) {
        selectEntry(id).remove();
      }
    }
  }

  private void writeNode(TreeNode node) {
    selectEntry(node.id).putRaw(encodeNode(node, 0));
  }

  private Bytes encodeNode(TreeNode node, int firstCell) {
    encodedNode.clear();
    node.encodeCells(firstCell, node.getCellCount(), encodedNode);
    return encodedNode.asBytes();
  }

  private long addEntry(Bytes content) {
    selectEntry(nextId).putRaw(content);
    return nextId++;
  }

  private TaskState selectEntry(long id) {
    return table.select(SECTION, Codecs.LONG, id);
  }
}
