package dev.ebb.cluster.system;

import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import java.util.function.Consumer;

/**
 * The user of one end of a connection.
 *
 * @param releaseAction runs when the connection closes, whichever end closed it
 */
record Endpoint<M>(
    Protocol<M> protocol,
    NettyEventLoop loop,
    Receiver<M> receiver,
    Consumer<Connection<M>> releaseAction) {}
