package dev.ebb.api;

/** The event times from {@code startMs} up to, but without, {@code endMs}. */
public record Window(long startMs, long endMs) {}
