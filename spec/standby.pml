/*
 * One task and its standby, which holds the runs of a committed checkpoint and the rows that have
 * changed since. The owner sends those rows in deltas, each of which ends at a cut between two
 * blocks. Only the owner of the current epoch logs and commits, as ownership.pml proves.
 */
#include "common.pml"

#ifndef BLOCK_COUNT
#define BLOCK_COUNT 2
#endif
#ifndef CHECKPOINT_COUNT
#define CHECKPOINT_COUNT 2
#endif
#define KEY_COUNT 2
#define NONE 255

mtype:Rule = {
  AWAIT_DURABLE_CUT, APPLY_WHOLE_DELTAS, RESTART_AFTER_GAP, SEED_SINCE_COMMITTED, CUT_AT_CAPTURE,
  REBASE_ONLY_ON_COMMITTED, KEEP_LATER_ROWS_DIRTY, KEEP_CACHED_OVER_LOADED, DISCARD_LOADS_AT_REBASE,
  CHECK_CHECKPOINT, REBASE_AT_PROMOTION, REPLAY_FROM_CUT, CONFIRM_BY_SENDER
};

hidden byte promotesExactState, promotesOnlyDurableBlocks, needsNothingDeleted, movesWithoutReplay;

#define FOR_EACH_KEY for (key : 0 .. KEY_COUNT - 1)
#define COPY_ROWS(target, source) FOR_EACH_KEY { target[key] = source[key] }

/* Block n writes n + 1 to one key. */
byte keysByBlock[BLOCK_COUNT];
byte durableEnd;

/* Checkpoint 0 is the empty state. A commit deletes the runs and the log before it. */
typedef Checkpoint { byte blockEnd; byte rows[KEY_COUNT] };
Checkpoint checkpoints[CHECKPOINT_COUNT + 1];
byte lastCheckpoint;
byte committedCheckpoint;

/* The owner. A checkpoint is pending from its capture to its commit. */
byte ownerRows[KEY_COUNT];
byte processedEnd;
byte pendingCheckpoint = NONE;
byte changedKeys;
bool isConnected;

/* A seed starts a standby on its base. The checkpoints are those captured at or before the cut. */
typedef Delta {
  bool isPresent;
  byte base;
  byte keys;
  byte rows[KEY_COUNT];
  byte blockEnd;
  byte checkpointSet
};
Delta deltas[2];

/* A row is dirty until the standby's base is one of the checkpoints that contain it. */
typedef CachedRow { bool isPresent; bool isDirty; byte value; byte containingSet };
CachedRow cache[KEY_COUNT];
byte base = NONE;
byte knownCheckpoints;
byte cutEnd;

/* A read of the base's runs, which fills the standby's working set. */
byte loadingKey = NONE;
byte loadedValue;

hidden byte key, number, slot, expected;

inline clearRow(row) {
  row.isPresent = false;
  row.isDirty = false;
  row.value = 0;
  row.containingSet = 0
}

inline cancelLoad() {
  loadingKey = NONE;
  loadedValue = 0
}

inline dropStandby() {
  FOR_EACH_KEY { clearRow(cache[key]) }
  base = NONE;
  knownCheckpoints = 0;
  cutEnd = 0;
  cancelLoad()
}

inline removeFirstDelta() {
  deltas[0].isPresent = deltas[1].isPresent;
  deltas[0].base = deltas[1].base;
  deltas[0].keys = deltas[1].keys;
  deltas[0].blockEnd = deltas[1].blockEnd;
  deltas[0].checkpointSet = deltas[1].checkpointSet;
  COPY_ROWS(deltas[0].rows, deltas[1].rows);
  FOR_EACH_KEY { deltas[1].rows[key] = 0 }
  deltas[1].isPresent = false;
  deltas[1].base = 0;
  deltas[1].keys = 0;
  deltas[1].blockEnd = 0;
  deltas[1].checkpointSet = 0
}

inline discardDeltas() {
  removeFirstDelta();
  removeFirstDelta()
}

inline disconnectOwner() {
  isConnected = false;
  changedKeys = 0
}

inline sendDelta(seedBase, capturedSet) {
  slot = deltas[0].isPresent;
  deltas[slot].isPresent = true;
  deltas[slot].base = seedBase;
  deltas[slot].keys = changedKeys;
  deltas[slot].blockEnd = processedEnd;
  deltas[slot].checkpointSet = capturedSet;
  FOR_EACH_KEY { deltas[slot].rows[key] = (CONTAINS(changedKeys, key) -> ownerRows[key] : 0) }
  changedKeys = 0
}

inline applyRow() {
  cache[key].isPresent = true;
  cache[key].isDirty = true;
  cache[key].value = deltas[0].rows[key];
  cache[key].containingSet = 0
}

inline applyDelta() {
  if
  :: deltas[0].base != NONE -> dropStandby(); base = deltas[0].base
  :: else
  fi;
  FOR_EACH_KEY {
    if
    :: CONTAINS(deltas[0].keys, key) -> applyRow()
    :: else
    fi;
    /* A seed's rows may be later than its pending checkpoint. */
    if
    :: cache[key].isDirty && deltas[0].base == NONE ->
       cache[key].containingSet = cache[key].containingSet | deltas[0].checkpointSet
    :: else
    fi
  }
  cutEnd = deltas[0].blockEnd;
  knownCheckpoints = knownCheckpoints | deltas[0].checkpointSet;
  removeFirstDelta()
}

inline rebaseStandby(checkpoint) {
  base = checkpoint;
  FOR_EACH_KEY {
    if
    :: CONTAINS(cache[key].containingSet, base) || !APPLIES(KEEP_LATER_ROWS_DIRTY) ->
       cache[key].isDirty = false;
       cache[key].containingSet = 0
    :: else
    fi
  }
  if
  :: APPLIES(DISCARD_LOADS_AT_REBASE) -> cancelLoad()
  :: else
  fi
}

/* The new owner's rows are those at processedEnd. */
inline replayLog() {
  for (number : processedEnd .. durableEnd - 1) { ownerRows[keysByBlock[number]] = number + 1 }
  for (number : durableEnd .. BLOCK_COUNT - 1) { keysByBlock[number] = 0 }
  processedEnd = durableEnd;
  pendingCheckpoint = NONE
}

inline recoverFromCheckpoint() {
  COPY_ROWS(ownerRows, checkpoints[committedCheckpoint].rows);
  processedEnd = checkpoints[committedCheckpoint].blockEnd;
  replayLog();
  /* The next owner reuses the numbers of lost blocks, so only a cut's sender can confirm it. */
  for (slot : 0 .. 1) {
    if
    :: deltas[slot].blockEnd > durableEnd && APPLIES(CONFIRM_BY_SENDER) -> deltas[slot].blockEnd = NONE
    :: else
    fi
  }
  disconnectOwner()
}

#define IS_USABLE (base != NONE && \
  IMPLIES(APPLIES(CHECK_CHECKPOINT), CONTAINS(knownCheckpoints, committedCheckpoint)))

/* The same after TransferTask and after AssignTask. */
inline promoteStandby() {
  if
  :: base != committedCheckpoint && APPLIES(REBASE_AT_PROMOTION) ->
     rebaseStandby(committedCheckpoint)
  :: else
  fi;
  processedEnd = (APPLIES(REPLAY_FROM_CUT) -> cutEnd : checkpoints[base].blockEnd);
  CHECK(promotesOnlyDurableBlocks, processedEnd <= durableEnd);
  CHECK(needsNothingDeleted,
    base == committedCheckpoint && processedEnd >= checkpoints[base].blockEnd);
  FOR_EACH_KEY {
    ownerRows[key] = (cache[key].isPresent -> cache[key].value : checkpoints[base].rows[key]);
    expected = 0;
    for (number : 0 .. processedEnd - 1) {
      expected = (keysByBlock[number] == key -> number + 1 : expected)
    }
    CHECK(promotesExactState, ownerRows[key] == expected)
  }
  replayLog()
}

#define IS_DELIVERABLE (deltas[0].isPresent && \
  IMPLIES(APPLIES(AWAIT_DURABLE_CUT), deltas[0].blockEnd <= durableEnd))

inline processBlock(writtenKey) {
  processedEnd < BLOCK_COUNT;
  keysByBlock[processedEnd] = writtenKey;
  processedEnd++;
  ownerRows[writtenKey] = processedEnd;
  changedKeys = (isConnected -> changedKeys | SET_OF(writtenKey) : 0)
}

inline startLoad(readKey) {
  base != NONE && loadingKey == NONE && !cache[readKey].isPresent;
  loadingKey = readKey;
  loadedValue = checkpoints[base].rows[readKey]
}

inline evictRow(row) {
  row.isPresent && !row.isDirty;
  clearRow(row)
}

active proctype Owner() {
end:
  do
  :: d_step { processBlock(0) }
  :: d_step { processBlock(1) }
  :: d_step { durableEnd < processedEnd; durableEnd++ }
  /* A seed uploads nothing, so it has every row that the committed checkpoint lacks. */
  :: d_step {
       !isConnected;
       discardDeltas();
       number = (pendingCheckpoint == NONE -> committedCheckpoint : pendingCheckpoint);
       slot = (APPLIES(SEED_SINCE_COMMITTED) -> committedCheckpoint : number);
       FOR_EACH_KEY {
         changedKeys = changedKeys | (ownerRows[key] != checkpoints[slot].rows[key] -> SET_OF(key) : 0)
       }
       sendDelta(committedCheckpoint, SET_OF(committedCheckpoint) | SET_OF(number));
       isConnected = true
     }
  :: d_step { changedKeys != 0 && !deltas[1].isPresent; sendDelta(NONE, 0) }
  /* A capture waits for no standby: one that is too far behind is disconnected first. */
  :: d_step {
       lastCheckpoint < CHECKPOINT_COUNT && !(isConnected && deltas[1].isPresent);
       lastCheckpoint++;
       pendingCheckpoint = lastCheckpoint;
       checkpoints[lastCheckpoint].blockEnd = processedEnd;
       COPY_ROWS(checkpoints[lastCheckpoint].rows, ownerRows);
       if
       :: isConnected && APPLIES(CUT_AT_CAPTURE) -> sendDelta(NONE, SET_OF(lastCheckpoint))
       :: else
       fi
     }
  /* A checkpoint may hold blocks that the log lacks. */
  :: d_step {
       pendingCheckpoint != NONE;
       committedCheckpoint = pendingCheckpoint;
       pendingCheckpoint = NONE;
       durableEnd = MAX(durableEnd, checkpoints[committedCheckpoint].blockEnd)
     }
  :: d_step {
       isConnected;
       discardDeltas();
       if
       :: APPLIES(RESTART_AFTER_GAP) -> disconnectOwner()
       :: else
       fi
     }
  od
}

active proctype Standby() {
end:
  do
  :: d_step { IS_DELIVERABLE && (base != NONE || deltas[0].base != NONE); applyDelta() }
  :: d_step {
       !APPLIES(APPLY_WHOLE_DELTAS) && IS_DELIVERABLE && base != NONE && CONTAINS(deltas[0].keys, 0);
       key = 0;
       applyRow()
     }
  :: d_step {
       base < committedCheckpoint && CONTAINS(knownCheckpoints, committedCheckpoint);
       rebaseStandby(committedCheckpoint)
     }
  :: d_step {
       !APPLIES(REBASE_ONLY_ON_COMMITTED) && base < lastCheckpoint &&
         CONTAINS(knownCheckpoints, lastCheckpoint);
       rebaseStandby(lastCheckpoint)
     }
  :: d_step { startLoad(0) }
  :: d_step { startLoad(1) }
  :: d_step {
       loadingKey != NONE;
       if
       :: !cache[loadingKey].isPresent || !APPLIES(KEEP_CACHED_OVER_LOADED) ->
          cache[loadingKey].isPresent = true;
          cache[loadingKey].value = loadedValue
       :: else
       fi;
       cancelLoad()
     }
  :: d_step { evictRow(cache[0]) }
  :: d_step { evictRow(cache[1]) }
  /* Its worker fails, or needs the memory. */
  :: d_step { base != NONE; dropStandby(); discardDeltas(); disconnectOwner() }
  od
}

active proctype Leader() {
end:
  do
  /* A failover to another worker, which leaves the standby and its deltas in flight as they are. */
  :: d_step { recoverFromCheckpoint() }
  /* A failover to the standby. */
  :: d_step {
       IS_USABLE;
       promoteStandby();
       dropStandby();
       discardDeltas();
       disconnectOwner()
     }
  /*
   * A move, after the frozen source's last delta. A pending checkpoint may commit until then. The
   * source has the same rows as the target, and so becomes its standby without a seed.
   */
  :: d_step {
       APPLIES(RESTART_AFTER_GAP) && isConnected && changedKeys == 0 && !deltas[0].isPresent &&
         durableEnd == processedEnd;
       CHECK(movesWithoutReplay, IS_USABLE && cutEnd == durableEnd);
       promoteStandby()
     }
  od
}
