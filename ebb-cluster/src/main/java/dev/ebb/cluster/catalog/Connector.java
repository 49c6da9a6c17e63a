package dev.ebb.cluster.catalog;

import org.jspecify.annotations.Nullable;

/**
 * A connector as it is stored. After each start, one worker prepares it, and only then do the
 * owners of its partitions copy.
 *
 * @param revision a random number that every start replaces
 * @param rewindTimeMs the time to which the next preparation moves a source, or null
 * @param assignment the result of a source's latest preparation, or null
 * @param rewindId a random number that identifies the pending rewind, or 0
 */
public record Connector(
    ConnectorDefinition definition,
    long revision,
    State state,
    @Nullable Long rewindTimeMs,
    @Nullable SourceAssignment assignment,
    long rewindId) {
  /** Only the first two have settings. */
  public enum State {
    PREPARING,
    PREPARED,
    /** Its command has ended, or has not renewed its lease. One that still runs starts it again. */
    RELEASED,
    /** An operator has stopped it. */
    STOPPED,
    /**
     * It was detached and running, and the copy of the metadata that it is from has no settings.
     */
    INTERRUPTED,
    /** It is a source that is no longer listed. Its assignment tells what the input has copied. */
    REMOVED
  }

  public String getName() {
    return definition.name();
  }

  public boolean isRunning() {
    return state == State.PREPARING || state == State.PREPARED;
  }

  /** Returns the form in which it may leave the cluster's nodes. */
  public Connector withoutSettings() {
    return isRunning()
        ? markStopped(definition.isDetached() ? State.INTERRUPTED : State.RELEASED)
        : this;
  }

  Connector markStopped(State newState) {
    return new Connector(
        definition.withoutSettings(), revision, newState, rewindTimeMs, assignment, rewindId);
  }

  Connector markPrepared(@Nullable SourceAssignment newAssignment) {
    return new Connector(definition, revision, State.PREPARED, null, newAssignment, 0);
  }
}
