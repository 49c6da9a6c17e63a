package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.reference.Alert;

/** An alert as its depot emitted it. */
record NumberedAlert(long number, Alert alert) {}
