package dev.ebb.cluster.control;

/**
 * Asks the tasks of {@code table} to send its rows to {@code chain} again, unless they have begun
 * to for a request of at least {@code timeMs}.
 */
public record RowRequest(String table, int chain, long timeMs) {}
