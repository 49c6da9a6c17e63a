package dev.ebb.cluster.control;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.Protocol;

/** The protocol between an {@link EchoProbe} and an {@link EchoServer}. */
sealed interface EchoMessage {
  Protocol<EchoMessage> PROTOCOL = new Protocol<>("probe", 2, EchoMessage.class);

  /** Exceeds a jumbo frame, so a path that drops full packets of real traffic drops it too. */
  Bytes PADDING = Bytes.wrap(new byte[10_000]);

  record Echo(Bytes padding) implements EchoMessage {}

  /** Asks the server to probe {@code target}, and to pass on its answer. */
  record IndirectEcho(Address target) implements EchoMessage {}

  record Answer(Incarnation responder, Bytes padding) implements EchoMessage {}
}
