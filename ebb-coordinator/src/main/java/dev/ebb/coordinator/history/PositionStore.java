package dev.ebb.coordinator.history;

import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.HistoryPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * Committed positions of the metadata, as empty objects named {@code
 * metadata-positions/<version>.<term id>.<cluster id>}. Calls block.
 */
public record PositionStore(ObjectStore objectStore) {
  static final String PREFIX = "metadata-positions/";

  /** A directory's listing can miss both the position that a leader adds and the one it deletes. */
  private static final int LISTING_ATTEMPT_COUNT = 3;

  public boolean belongsTo(String clusterId) throws IOException {
    for (int attempt = 0; attempt < LISTING_ATTEMPT_COUNT; attempt++) {
      if (listPositions().stream().anyMatch(position -> position.clusterId().equals(clusterId))) {
        return true;
      }
    }
    return false;
  }

  public boolean hasCluster() throws IOException {
    return objectStore.isInitialized() && !objectStore.listObjects(PREFIX).isEmpty();
  }

  List<HistoryPosition> listPositions() throws IOException {
    var positions = new ArrayList<HistoryPosition>();
    for (String name : objectStore.listObjects(PREFIX)) {
      positions.add(parseName(name));
    }
    return positions;
  }

  /** Stores {@code position}, and only then deletes {@code ancestors}, which it descends from. */
  HistoryPosition storePosition(HistoryPosition position, List<HistoryPosition> ancestors)
      throws IOException {
    objectStore.put(formatName(position), new byte[0]);
    for (HistoryPosition ancestor : ancestors) {
      if (!ancestor.equals(position)) {
        objectStore.delete(formatName(ancestor));
      }
    }
    return position;
  }

  private static String formatName(HistoryPosition position) {
    String termId = HexFormat.of().toHexDigits(position.termId());
    return PREFIX + position.version() + "." + termId + "." + position.clusterId();
  }

  private static HistoryPosition parseName(String name) throws IOException {
    String[] fields = name.substring(PREFIX.length()).split("\\.", 3);
    try {
      return new HistoryPosition(
          fields[2], HexFormat.fromHexDigitsToLong(fields[1]), Long.parseLong(fields[0]));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IOException("object " + name + " does not name a position", e);
    }
  }
}
