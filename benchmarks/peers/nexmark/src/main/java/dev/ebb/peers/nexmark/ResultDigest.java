package dev.ebb.peers.nexmark;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.zip.CRC32C;

/** Summarizes a query's rows, whatever their order. */
final class ResultDigest {
  record Summary(long rowCount, long hashSum) {}

  private long rowCount;
  private long hashSum;

  void addRow(Row row) {
    var crc = new CRC32C();
    crc.update(Row.CODEC.toByteArray(row));
    rowCount++;
    hashSum += HashCommon.murmurHash3(crc.getValue());
  }

  Summary getSummary() {
    return new Summary(rowCount, hashSum);
  }
}
