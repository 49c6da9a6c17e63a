package dev.ebb.api.codec;

/**
 * The superclass of the compiled codecs. At a call site that sees many codecs, a call through a
 * class is one load, and a call through an interface is a search.
 */
abstract class VirtualCodec implements Codec<Object> {
  @Override
  public abstract void encode(Object value, Encoder encoder);
}
