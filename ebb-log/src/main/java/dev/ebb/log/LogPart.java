package dev.ebb.log;

import dev.ebb.api.codec.Bytes;

/** The part of a log entry that belongs to one reader, which selects it by {@code tag}. */
public record LogPart(long tag, Bytes payload) {}
