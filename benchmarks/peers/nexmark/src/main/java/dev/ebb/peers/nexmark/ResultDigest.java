package dev.ebb.peers.nexmark;

import dev.ebb.peers.nexmark.Row.HotItem;
import dev.ebb.peers.nexmark.Row.NewSeller;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/** Summarizes a query's rows, whatever their order. Of q5, only each window's last row counts. */
final class ResultDigest {
  record Summary(long rowCount, long hashSum, Map<Long, HotItem> leadersByWindow) {}

  private final Map<Long, HotItem> leadersByWindow = new TreeMap<>();
  private long rowCount;
  private long hashSum;

  /** Ignores the time of a windowed row, which depends on how partitions interleave. */
  void addRow(Row row) {
    switch (row) {
      case HotItem(long window, long auction, long bidCount, _) ->
          leadersByWindow.put(window, new HotItem(window, auction, bidCount, 0));
      case NewSeller(long person, String name, long window, _) ->
          addHash(new NewSeller(person, name, window, 0));
      case Row.ConvertedBid _, Row.LocalItem _ -> addHash(row);
    }
  }

  Summary getSummary() {
    return new Summary(rowCount, hashSum, new TreeMap<>(leadersByWindow));
  }

  private void addHash(Row row) {
    var crc = new CRC32C();
    crc.update(Row.CODEC.toByteArray(row));
    rowCount++;
    hashSum += HashCommon.murmurHash3(crc.getValue());
  }
}
