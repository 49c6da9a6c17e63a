package dev.ebb.cluster.io;

import dev.ebb.api.codec.Codec;

/**
 * The messages of one service. A connection opens with {@code name} and {@code version}, and is
 * closed if the server has no such pair.
 */
public record Protocol<M>(String name, int version, Codec<M> codec) {}
