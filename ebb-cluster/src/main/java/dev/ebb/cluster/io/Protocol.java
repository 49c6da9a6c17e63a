package dev.ebb.cluster.io;

import dev.ebb.api.codec.Codec;

/**
 * The messages of one service. A connection opens with {@code name} and {@code version}, and is
 * closed if the server has no such pair. The version keeps out the releases without feature levels,
 * and changes no more: each message starts with its level.
 */
public record Protocol<M>(String name, int version, Codec<M> codec) {
  /** Describes a protocol whose messages are a record or a sealed interface. */
  public Protocol(String name, int version, Class<M> type) {
    this(name, version, new VersionedCodec<>("a message of " + name, 0, type));
  }
}
