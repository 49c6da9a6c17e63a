package dev.ebb.cluster.security;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;

/** Finds who owns one TCP socket, in constant time. See sock_diag(7) for the messages. */
final class SocketDiagnostics {
  private static final byte AF_INET = 2;
  private static final byte AF_INET6 = 10;
  private static final int AF_NETLINK = 16;
  private static final int SOCK_DGRAM = 2;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final byte IPPROTO_TCP = 6;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;
  private static final int ALL_STATES = -1;
  private static final int ANY_INTERFACE = 0;
  private static final long NO_COOKIE = -1;

  private static final int REQUEST_BYTES = 72;
  private static final int ADDRESS_BYTES = 16;
  private static final int TYPE_OFFSET = 4;
  private static final int TARGET_PORT_OFFSET = 22;
  private static final int USER_OFFSET = 80;
  private static final int INODE_OFFSET = 84;

  private static final FunctionDescriptor TRANSFER =
      FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle SOCKET =
      findFunction("socket", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle WRITE = findFunction("write", TRANSFER);
  private static final MethodHandle READ = findFunction("read", TRANSFER);

  private final int descriptor;
  private final MemorySegment buffer = Arena.ofAuto().allocate(1024);

  private SocketDiagnostics(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Returns nothing if the kernel lacks the interface. It stays open until the process ends. */
  static Optional<SocketDiagnostics> tryOpen() {
    InetAddress host = InetAddress.getLoopbackAddress();
    // A kernel without the tcp_diag module answers as it does for an unknown socket.
    try (var listener = new ServerSocket(0, 1, host)) {
      var diagnostics =
          new SocketDiagnostics(callFunction(SOCKET, AF_NETLINK, SOCK_DGRAM, NETLINK_SOCK_DIAG));
      var address = new InetSocketAddress(host, listener.getLocalPort());
      return diagnostics.findOwner(address, new InetSocketAddress(host, 0)).isPresent()
          ? Optional.of(diagnostics)
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns the id of the user who has an open socket from {@code source} to {@code target}. */
  synchronized OptionalLong findOwner(InetSocketAddress source, InetSocketAddress target)
      throws IOException {
    ByteBuffer message = buffer.asByteBuffer().order(ByteOrder.nativeOrder());
    message.putInt(REQUEST_BYTES).putShort(SOCK_DIAG_BY_FAMILY).putShort(NLM_F_REQUEST).putLong(0);
    message.put(source.getAddress() instanceof Inet4Address ? AF_INET : AF_INET6);
    message.put(IPPROTO_TCP).putShort((short) 0).putInt(ALL_STATES);
    message.order(ByteOrder.BIG_ENDIAN);
    message.putShort((short) source.getPort()).putShort((short) target.getPort());
    message.put(Arrays.copyOf(source.getAddress().getAddress(), ADDRESS_BYTES));
    message.put(Arrays.copyOf(target.getAddress().getAddress(), ADDRESS_BYTES));
    message.putInt(ANY_INTERFACE).putLong(NO_COOKIE);

    callFunction(WRITE, descriptor, buffer, (long) REQUEST_BYTES);
    callFunction(READ, descriptor, buffer, buffer.byteSize());

    // If there is no such connection, the kernel describes a listener on the source's port.
    boolean hasTarget =
        Short.toUnsignedInt(message.getShort(TARGET_PORT_OFFSET)) == target.getPort();
    message.order(ByteOrder.nativeOrder());
    // A socket that its process has closed has no inode, and is reported as root's.
    return message.getShort(TYPE_OFFSET) == SOCK_DIAG_BY_FAMILY
            && hasTarget
            && message.getInt(INODE_OFFSET) != 0
        ? OptionalLong.of(Integer.toUnsignedLong(message.getInt(USER_OFFSET)))
        : OptionalLong.empty();
  }

  private static int callFunction(MethodHandle function, Object... arguments) throws IOException {
    int result;
    try {
      result = ((Number) function.invokeWithArguments(arguments)).intValue();
    } catch (Throwable failure) {
      throw new IOException("cannot call the C library", failure);
    }
    if (result < 0) {
      throw new IOException("a system call on the sock_diag socket has failed");
    }
    return result;
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(String name, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }
}
