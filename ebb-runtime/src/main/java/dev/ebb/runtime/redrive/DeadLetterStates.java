package dev.ebb.runtime.redrive;

import dev.ebb.api.codec.Codecs;
import dev.ebb.runtime.keyed.TaskState;

/** The {@link DeadLetterState} of each of a task's dead letters. A pending one has no entry. */
public record DeadLetterStates(TaskState state) {
  public static final String TABLE_NAME = "replayed-dead-letters/";

  /**
   * Creates no table, so it can be called outside a block.
   *
   * @throws dev.ebb.state.StateUnavailableException if the entry must be fetched first
   */
  public DeadLetterState getState(RedriveHeader.Id id) {
    Boolean isReplayed =
        state.getTableNames().contains(TABLE_NAME) ? selectEntry(id).get(Codecs.BOOLEAN) : null;
    if (isReplayed == null) {
      return DeadLetterState.PENDING;
    }
    return isReplayed ? DeadLetterState.REPLAYED : DeadLetterState.DISCARDED;
  }

  public void setState(RedriveHeader.Id id, DeadLetterState newState) {
    selectEntry(id).put(Codecs.BOOLEAN, newState == DeadLetterState.REPLAYED);
    state.getStore().commit();
  }

  private TaskState selectEntry(RedriveHeader.Id id) {
    RedriveHeader.Id.CODEC.encode(id, state.beginKey(state.openTable(TABLE_NAME)));
    return state;
  }
}
