package dev.ebb.api;

import dev.ebb.api.codec.Codec;

/** Names a side output of a stage. Records of an output that no stage reads are discarded. */
public record OutputTag<T>(String name, Codec<T> codec) {}
