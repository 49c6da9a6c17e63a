package dev.ebb.cluster.security;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Identifies the peer of a loopback connection by the user who owns its socket. */
final class LocalPeers {
  private static final Logger LOG = LoggerFactory.getLogger(LocalPeers.class);
  private static final int ROOT_USER_ID = 0;

  /** Null on a kernel without sock_diag, where each lookup reads all sockets from /proc. */
  private static final @Nullable SocketDiagnostics DIAGNOSTICS =
      SocketDiagnostics.tryOpen().orElse(null);

  private LocalPeers() {}

  /** Returns whether the socket at {@code peer} is open, and is this process's user's or root's. */
  static boolean isTrusted(InetSocketAddress local, InetSocketAddress peer) {
    try {
      OptionalLong ownerId =
          DIAGNOSTICS != null
              ? DIAGNOSTICS.findOwner(peer, local)
              : SocketTables.SYSTEM.findOwner(peer, local);
      int userId = (int) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
      return isUserOrRoot(ownerId, Integer.toUnsignedLong(userId));
    } catch (IOException failure) {
      LOG.warn("Cannot identify the user of {}: {}", peer, failure.toString());
      return false;
    }
  }

  static boolean isUserOrRoot(OptionalLong ownerId, long userId) {
    return ownerId.stream().anyMatch(id -> id == userId || id == ROOT_USER_ID);
  }
}
