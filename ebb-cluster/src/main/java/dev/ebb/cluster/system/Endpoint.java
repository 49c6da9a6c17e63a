package dev.ebb.cluster.system;

import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import java.util.function.Consumer;

/**
 * The user of one end of a connection.
 *
 * @param acceptAction runs when a server's end is established, before its first message
 * @param releaseAction runs when the connection closes, whichever end closed it
 */
record Endpoint<M>(
    Protocol<M> protocol,
    GuardedLoop loop,
    Receiver<M> receiver,
    Consumer<Connection<M>> acceptAction,
    Consumer<Connection<M>> releaseAction) {}
