package dev.ebb.log;

import dev.ebb.api.codec.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** A log entry. The writer computes its checksums, and every later holder verifies them. */
public record Entry(List<Part> parts) {
  /** The bytes that describe one part in a segment file. */
  public static final int PART_HEADER_BYTES = 16;

  /** The limit for the payloads and headers of an entry's parts. */
  public static final int MAX_BYTES = 48 << 20;

  /** A {@link LogPart} with the CRC32C of its payload. */
  public record Part(long tag, int checksum, Bytes payload) {
    boolean isIntact() {
      return checksum == computeChecksum(payload);
    }
  }

  public static Entry of(List<LogPart> parts) {
    var checkedParts = new ArrayList<Part>(parts.size());
    for (LogPart part : parts) {
      checkedParts.add(new Part(part.tag(), computeChecksum(part.payload()), part.payload()));
    }
    return new Entry(checkedParts);
  }

  public static int computeChecksum(Bytes bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.array(), bytes.offset(), bytes.length());
    return (int) checksum.getValue();
  }

  public boolean isIntact() {
    for (Part part : parts) {
      if (!part.isIntact()) {
        return false;
      }
    }
    return true;
  }

  public long countBytes() {
    long byteCount = 0;
    for (Part part : parts) {
      byteCount += PART_HEADER_BYTES + part.payload().length();
    }
    return byteCount;
  }
}
