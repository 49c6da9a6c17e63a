package dev.ebb.worker.format;

/** How many replacements of one external value a block has seen. */
public record ReplacementCount(long keyHash, int count) {}
