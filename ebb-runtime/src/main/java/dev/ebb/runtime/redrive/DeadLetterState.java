package dev.ebb.runtime.redrive;

/** What an operator has done with a dead letter. Only a pending one can change its state. */
public enum DeadLetterState {
  PENDING,
  REPLAYED,
  DISCARDED
}
