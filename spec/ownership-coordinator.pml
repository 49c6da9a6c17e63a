/* The coordinators' steps in ownership.pml: OwnershipTable, and what it does to logs. */

inline beginEpoch(newOwner) {
  record.epoch++;
  record.owner = newOwner;
  ownersByEpoch[record.epoch] = newOwner
}

/* Closes the open range at closingIndex. */
inline changeOwner(newOwner, openingIndex) {
  if
  :: record.openIndex < closingIndex ->
     record.closedRanges[record.closedCount].writer = record.owner;
     record.closedRanges[record.closedCount].startIndex = record.openIndex;
     record.closedRanges[record.closedCount].endIndex = closingIndex;
     record.closedCount++
  :: else
  fi;
  record.openIndex = MAX(openingIndex, logs[newOwner].startIndex);
  beginEpoch(newOwner)
}

/* The command that the current step applies. */
hidden Command applied;

inline commitCheckpoint() {
  entryIndex = MAX(applied.startIndex, record.openIndex);
  if
  :: record.owner != applied.worker -> result = REJECTED
  :: else ->
     if
     :: record.checkpoint == applied.checkpoint && record.closedCount == 0 &&
          record.openIndex == entryIndex && record.epoch - applied.expectedEpoch <= 1 ->
        result = ACCEPTED
     :: else ->
        result = (record.epoch == applied.expectedEpoch &&
          (record.checkpoint == applied.parent || !APPLIES(COMPARE_PARENT)) -> ACCEPTED : REJECTED);
        if
        :: result == ACCEPTED ->
           COPY_OWNERSHIP(record, blankOwnership);
           record.epoch = applied.expectedEpoch;
           record.owner = applied.worker;
           record.checkpoint = applied.checkpoint;
           record.openIndex = entryIndex
        :: else
        fi
     fi
  fi
}

inline advanceEpoch() {
  if
  :: record.epoch == applied.expectedEpoch + 1 && record.owner == applied.worker ->
     result = (APPLIES(ACCEPT_REPEATS) -> ACCEPTED : REJECTED)
  :: else ->
     result = ((record.epoch == applied.expectedEpoch || !APPLIES(COMPARE_EPOCH)) &&
       record.epoch < MAX_EPOCH &&
       (record.owner == applied.worker) == (applied.kind == RETAIN_TASK) -> ACCEPTED : REJECTED);
     if
     :: result == ACCEPTED && applied.kind == RETAIN_TASK -> beginEpoch(applied.worker)
     :: result == ACCEPTED && applied.kind == TRANSFER_TASK ->
        closingIndex = (APPLIES(KEEP_SOURCE_RANGE) -> applied.sourceEndIndex : 0);
        changeOwner(applied.worker, applied.startIndex)
     :: else
     fi
  fi
}

inline applyCommand() {
  if
  :: workers[applied.worker].isFenced -> result = REJECTED
  :: !workers[applied.worker].isFenced && applied.kind == COMMIT_CHECKPOINT -> commitCheckpoint()
  :: else -> advanceEpoch()
  fi;
  checkRecord()
}

inline assignTask() {
  !ME.isFenced && workers[record.owner].isFenced &&
    (logs[record.owner].endIndex != OPEN || !APPLIES(SEAL_BEFORE_ASSIGNING));
  closingIndex = SAFE_END(record.owner);
  changeOwner(self, 0);
  checkRecord()
}

inline truncateLog() {
  MY_LOG.startIndex < SAFE_END(self);
  result = record.owner == self && record.openIndex <= MY_LOG.startIndex;
  for (rangeIndex : 0 .. record.closedCount - 1) {
    result = result || (APPLIES(KEEP_CLOSED_RANGES) && record.closedRanges[rangeIndex].writer == self &&
      record.closedRanges[rangeIndex].startIndex <= MY_LOG.startIndex)
  }
  MY_LOG.startIndex = MY_LOG.startIndex + !result;
  checkRecord()
}

/* The seal may include entries that the writer does not know to be durable. */
inline sealLog() {
  ME.isFenced && MY_LOG.endIndex == OPEN;
  MY_LOG.endIndex = MY_LOG.durableEndIndex;
  do
  :: MY_LOG.endIndex < MY_LOG.nextIndex -> MY_LOG.endIndex++
  :: break
  od
}
