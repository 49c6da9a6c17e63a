package dev.ebb.cluster.control;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import java.time.Duration;
import java.util.function.Consumer;

/** Answers {@link EchoProbe}s. */
public final class EchoServer {
  private static final Duration INDIRECT_PROBE_TIMEOUT = Duration.ofSeconds(1);

  private EchoServer() {}

  /** {@code loop} must run no user code, so that a saturated worker still answers. */
  public static Cancellable listen(EventLoop loop, Network network, Incarnation self) {
    return network.listen(
        EchoMessage.PROTOCOL,
        loop,
        (connection, message) -> {
          Consumer<Incarnation> answerSender =
              responder -> connection.send(new EchoMessage.Answer(responder, EchoMessage.PADDING));
          switch (message) {
            case EchoMessage.Echo _ -> answerSender.accept(self);
            case EchoMessage.IndirectEcho(Address target) ->
                loop.schedule(
                    INDIRECT_PROBE_TIMEOUT,
                    EchoProbe.start(loop, network, target, answerSender::accept)::cancel);
            case EchoMessage.Answer _ -> connection.close();
          }
        });
  }
}
