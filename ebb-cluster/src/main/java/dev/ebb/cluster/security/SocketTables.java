package dev.ebb.cluster.security;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;

/** Finds who owns a socket by reading Linux's lists of all sockets. */
record SocketTables(List<Path> tables) {
  static final SocketTables SYSTEM =
      new SocketTables(List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6")));

  /** A read can skip a socket while others open and close. */
  private static final int READ_ATTEMPT_COUNT = 3;

  private static final int LOCAL_COLUMN = 1;
  private static final int REMOTE_COLUMN = 2;
  private static final int USER_COLUMN = 7;
  private static final int INODE_COLUMN = 9;

  /** Returns the id of the user who has an open socket from {@code source} to {@code target}. */
  OptionalLong findOwner(InetSocketAddress source, InetSocketAddress target) throws IOException {
    OptionalLong ownerId = OptionalLong.empty();
    for (int attempt = 0; attempt < READ_ATTEMPT_COUNT && ownerId.isEmpty(); attempt++) {
      ownerId = scanTables(source, target);
    }
    return ownerId;
  }

  private OptionalLong scanTables(InetSocketAddress source, InetSocketAddress target)
      throws IOException {
    for (Path table : tables.stream().filter(Files::exists).toList()) {
      for (String line : Files.readAllLines(table).stream().skip(1).toList()) {
        String[] columns = line.strip().split(" +", -1);
        // A socket that its process has closed has no inode, and is listed as root's.
        if (parseAddress(columns[LOCAL_COLUMN]).equals(source)
            && parseAddress(columns[REMOTE_COLUMN]).equals(target)
            && !columns[INODE_COLUMN].equals("0")) {
          return OptionalLong.of(Long.parseLong(columns[USER_COLUMN]));
        }
      }
    }
    return OptionalLong.empty();
  }

  /** The kernel prints an address as 32-bit words in the machine's byte order. */
  private static InetSocketAddress parseAddress(String text) throws IOException {
    int colonIndex = text.indexOf(':');
    ByteBuffer address = ByteBuffer.allocate(colonIndex / 2).order(ByteOrder.nativeOrder());
    for (int index = 0; index < colonIndex; index += 2 * Integer.BYTES) {
      address.putInt(HexFormat.fromHexDigits(text, index, index + 2 * Integer.BYTES));
    }
    return new InetSocketAddress(
        InetAddress.getByAddress(address.array()),
        HexFormat.fromHexDigits(text, colonIndex + 1, text.length()));
  }
}
