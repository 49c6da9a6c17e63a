/* A worker's steps in ownership.pml. */

/* ---- Task, GroupCommit and TaskCheckpointer ---- */

inline admitBlock() {
  (ME.phase == RUNNING || (ME.phase == HANDED_OVER && !APPLIES(FREEZE_SOURCE))) &&
    !ME.hasUnloggedBlock && LENGTH(ME.history) < BLOCK_COUNT && MY_LOG.nextIndex < BLOCK_COUNT;
  ME.history = APPEND(ME.history, self + 1);
  ME.hasUnloggedBlock = true;
  if
  :: !APPLIES(PROCESS_ONLY_DURABLE) -> releaseHistory(ME.history)
  :: else
  fi
}

inline commitGroup() {
  if
  :: ME.hasUnloggedBlock ->
     ME.hasUnloggedBlock = false;
     MY_LOG.entries[MY_LOG.nextIndex] = ME.history;
     MY_LOG.nextIndex++
  :: else
  fi
}

/* The block's effects may leave from now on. */
inline makeDurable() {
  MY_LOG.durableEndIndex < MIN(MY_LOG.nextIndex, MY_LOG.endIndex);
  MY_LOG.durableEndIndex++;
  releaseHistory(MY_LOG.entries[MY_LOG.durableEndIndex - 1])
}

inline submitCommand(commandKind, epochToCompare) {
  ME.command.kind = commandKind;
  ME.command.worker = self;
  ME.command.expectedEpoch = epochToCompare
}

/*
 * The snapshot includes the blocks that are not logged, or not durable. A checkpoint that cannot
 * change the record is left out.
 */
inline startCheckpoint() {
  ME.phase == RUNNING && IS_IDLE && !ME.isFenced &&
    (ME.history != record.checkpoint || MY_LOG.nextIndex != record.openIndex || record.closedCount > 0);
  submitCommand(COMMIT_CHECKPOINT, ME.epoch);
  ME.command.parent = ME.checkpoint;
  ME.command.checkpoint = ME.history;
  ME.command.startIndex = MY_LOG.nextIndex
}

inline startTask(newEpoch, newHistory, newCheckpoint) {
  ME.phase = RUNNING;
  ME.epoch = newEpoch;
  ME.history = newHistory;
  ME.checkpoint = newCheckpoint;
  releaseHistory(ME.history)
}

inline closeTask(nextPhase) {
  commitGroup();
  ME.phase = nextPhase;
  ME.epoch = 0;
  ME.history = 0;
  ME.checkpoint = 0
}

/* ---- Migration and Standby ---- */

inline freezeTask() {
  ME.phase == RUNNING && remainingMigrations > 0;
  remainingMigrations--;
  ME.phase = FROZEN;
  commitGroup()
}

/*
 * The message replaces one that the target has not received, as a lost connection would. The
 * workers 1 and 2 are symmetric at first, so the handover of epoch 1 goes to worker 1.
 */
inline sendHandover(target) {
  ME.phase == FROZEN && IMPLIES(ME.epoch == 1, target == 1) &&
    (MY_LOG.durableEndIndex == MY_LOG.nextIndex || !APPLIES(HAND_OVER_ONLY_DURABLE));
  ME.phase = HANDED_OVER;
  workers[target].inbound.epoch = ME.epoch;
  workers[target].inbound.history = ME.history;
  workers[target].inbound.checkpoint = ME.checkpoint;
  workers[target].inbound.logEndIndex = MY_LOG.nextIndex
}

/* The timeout, or a closed connection. */
inline abortMigration() {
  IS_IDLE && (ME.phase == FROZEN || (ME.phase == HANDED_OVER && APPLIES(TIME_OUT_HANDOVER)));
  if
  :: ME.phase == HANDED_OVER && APPLIES(RETAIN_BEFORE_RESUMING) -> submitCommand(RETAIN_TASK, ME.epoch)
  :: else -> ME.phase = RUNNING
  fi
}

inline receiveHandover(isDelivered) {
  ME.inbound.epoch != 0;
  if
  :: isDelivered && ME.phase == ABSENT && IS_IDLE ->
     submitCommand(TRANSFER_TASK, ME.inbound.epoch);
     ME.command.checkpoint = ME.inbound.history;
     ME.command.parent = ME.inbound.checkpoint;
     ME.command.sourceEndIndex = ME.inbound.logEndIndex;
     ME.command.startIndex = MY_LOG.nextIndex
  :: else
  fi;
  ME.inbound.epoch = 0;
  ME.inbound.history = 0;
  ME.inbound.checkpoint = 0;
  ME.inbound.logEndIndex = 0
}

/* ---- TaskTable, TaskRecovery and CoordinatorClient ---- */

/* What a fenced worker hears from the leader was sent before the fence, and is handled before it. */

#define ENDS_TASK(routeEpoch) (ME.phase > RECOVERING && ME.epoch < routeEpoch)
#define ASSIGNS_TASK(routeEpoch) (ME.phase == ABSENT && ownersByEpoch[routeEpoch] == self)

/* TaskTable.reconcile, for a route that has an effect. It may be stale, and may skip epochs. */
inline followRoute(newEpoch) {
  !ME.isFenced && ME.routeEpoch < newEpoch && newEpoch <= record.epoch &&
    (!IS_WAITING_FOR_EPOCH || !APPLIES(AWAIT_OUTCOME)) && (ENDS_TASK(newEpoch) || ASSIGNS_TASK(newEpoch));
  ME.routeEpoch = newEpoch;
  closeTask(ABSENT);
  if
  :: ownersByEpoch[newEpoch] == self -> ME.phase = RECOVERING; ME.epoch = newEpoch
  :: else
  fi
}

inline describeTask() {
  !ME.isFenced && ME.phase == RECOVERING && ME.described.epoch == 0 && record.epoch == ME.epoch;
  COPY_OWNERSHIP(ME.described, record);
  skip
}

inline finishRecovery() {
  ME.phase == RECOVERING && ME.described.epoch != 0;
  REPLAY_CLOSED_RANGES(ME.described);
  if
  :: hasGap -> ME.phase = STOPPED
  :: else -> startTask(ME.epoch, rebuiltHistory, ME.described.checkpoint)
  fi;
  COPY_OWNERSHIP(ME.described, blankOwnership);
  skip
}

/* Raft applies the command. If its outcome is lost, the worker submits it again. */
inline executeCommand() {
  !IS_IDLE;
  COPY_COMMAND(applied, ME.command);
  applyCommand();
  CHECK(acceptsOwnersCheckpoint,
    IMPLIES(applied.kind == COMMIT_CHECKPOINT && !ME.isFenced && applied.expectedEpoch == record.epoch,
      result == ACCEPTED))
}

/* Handling an outcome is local, so its delay is the same as a pause after this step. */
inline handleOutcome() {
  if
  /* CoordinatorClient.applyUpdate closes the worker before it passes on the outcome. */
  :: ME.isFenced -> closeTask(STOPPED)
  :: result == ACCEPTED && applied.kind == COMMIT_CHECKPOINT && ME.epoch == applied.expectedEpoch ->
     ME.checkpoint = applied.checkpoint
  :: result == ACCEPTED && applied.kind == TRANSFER_TASK ->
     startTask(applied.expectedEpoch + 1, applied.checkpoint, applied.parent);
     ME.checkpoint = (APPLIES(READ_CHECKPOINT_FROM_RECORD) -> record.checkpoint : ME.checkpoint)
  :: result == ACCEPTED && applied.kind == RETAIN_TASK && ME.phase == HANDED_OVER ->
     ME.epoch++;
     ME.phase = RUNNING
  :: else
  fi;
  /* A route arrives before the outcome that reflects it. */
  ME.routeEpoch = MAX(ME.routeEpoch, ME.epoch);
  COPY_COMMAND(ME.command, blankCommand)
}
