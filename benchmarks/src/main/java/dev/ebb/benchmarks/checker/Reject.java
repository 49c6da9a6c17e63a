package dev.ebb.benchmarks.checker;

/** The key and value of a record in the {@code rejects} topic. */
record Reject(String key, String value) {}
