package dev.ebb.runtime.operator;

/** What an operator has done with a dead letter. Only a pending one can change its state. */
public enum DeadLetterState {
  PENDING,
  REPLAYED,
  DISCARDED
}
