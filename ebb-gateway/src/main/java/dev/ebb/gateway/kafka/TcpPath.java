package dev.ebb.gateway.kafka;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.worker.topic.ClientObserver;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/** Tests a client's path with TCP keepalives. Without epoll, it never reports an interruption. */
record TcpPath(Channel channel) implements ClientObserver.Path {
  /** Linux's maximum. The kernel closes the connection after this many unanswered probes. */
  private static final int MAX_PROBE_COUNT = 127;

  @Override
  public Cancellable startProbes() {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return () -> {};
    }
    // Only an idle time that is set last counts from the latest packet.
    socket
        .config()
        .setKeepAlive(true)
        .setTcpKeepCnt(MAX_PROBE_COUNT)
        .setTcpKeepIntvl(1)
        .setTcpKeepIdle(1);
    return () -> {
      if (socket.isOpen()) {
        socket.config().setKeepAlive(false);
      }
    };
  }

  @Override
  public boolean isInterrupted() {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return false;
    }
    EpollTcpInfo info = socket.tcpInfo();
    return info.probes() > 0 || info.retransmits() > 0;
  }
}
