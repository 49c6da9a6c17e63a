package dev.ebb.worker.operator;

import dev.ebb.api.codec.Bytes;
import java.util.List;

/** What a combining stage holds between two blocks: its encoded records, and when they are due. */
public record CombineBuffer(int stageIndex, long flushTimeMs, List<Bytes> records) {}
