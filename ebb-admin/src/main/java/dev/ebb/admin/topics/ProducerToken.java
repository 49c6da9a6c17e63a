package dev.ebb.admin.topics;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * An HTTP producer, as {@code POST /producers} returns it: its id, a checksum, and a hash of its
 * cluster's id. The checksum catches an id that is made up, and that two clients might share.
 */
record ProducerToken(long id, Origin origin) {
  private static final int ID_DIGITS = 16;
  private static final int CHECKSUM_END = ID_DIGITS + 8;

  /** The cluster that has issued a token. */
  enum Origin {
    THIS_CLUSTER,
    OTHER_CLUSTER,
    /** The token is of an earlier release, and has no hash of the cluster's id. */
    UNKNOWN
  }

  static String formatToken(long id, String clusterId) {
    String clusterHash = computeChecksum(clusterId);
    return formatId(id, clusterHash) + clusterHash;
  }

  static ProducerToken parseToken(String text, String clusterId) {
    if (text.matches("[0-7][0-9a-f]{23}([0-9a-f]{8})?")) {
      long id = HexFormat.fromHexDigitsToLong(text, 0, ID_DIGITS);
      String clusterHash = text.substring(CHECKSUM_END);
      // Release 0.1.0 used the cluster id as the salt.
      if (text.equals(formatId(id, "")) || text.equals(formatId(id, clusterId))) {
        return new ProducerToken(id, Origin.UNKNOWN);
      }
      if (text.startsWith(formatId(id, clusterHash))) {
        return new ProducerToken(
            id,
            clusterHash.equals(computeChecksum(clusterId))
                ? Origin.THIS_CLUSTER
                : Origin.OTHER_CLUSTER);
      }
    }
    throw TopicRoutes.createInvalid("producer '" + text + "' is not from POST /producers");
  }

  private static String formatId(long id, String salt) {
    return HexFormat.of().toHexDigits(id) + computeChecksum(salt + id);
  }

  private static String computeChecksum(String text) {
    var crc = new CRC32C();
    crc.update(text.getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().toHexDigits((int) crc.getValue());
  }
}
