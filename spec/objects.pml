/*
 * The deletion of one task's runs from the object store, across checkpoints, migrations and
 * recoveries. Only the owner of the current epoch commits, as ownership.pml proves. A manifest is
 * like a run that one checkpoint lists. Comments name the code that a step stands for.
 */
#include "common.pml"

#define RUN_COUNT 5
#define MAX_EPOCH 4
#define NONE 255

mtype:Rule = {
  DELETE_AFTER_COMMIT, COLLECT_ONLY_EARLIER_EPOCHS, KEEP_INHERITED_RUNS, CANCEL_MERGE,
  COLLECT_BY_CAPTURE_EPOCH
};

hidden byte keepsNeededRuns;

/* All variables that are named after runs or objects are sets of run numbers. */
byte createdCount;
byte epochsByRun[RUN_COUNT];

/* A deletion is retried, so it takes effect at any later time, also after a repeated upload. */
byte deletableRuns;

/* The ownership record. */
byte epoch = 1;
byte committedRuns;

/* The owner's TaskStore, OwnedTask and TaskCheckpointer. */
mtype:Phase = { ACTIVE, CHECKPOINTING, COMMITTED };
mtype:Phase phase = ACTIVE;
byte storeRuns;
byte capturedRuns;
byte capturedEpoch;
byte mergedRuns;
byte mergeOutput = NONE;
byte knownObjects;
byte collectedEpoch;

hidden byte number;

inline checkRuns() {
  CHECK(keepsNeededRuns, (deletableRuns & (committedRuns | capturedRuns | storeRuns)) == 0)
}

/* RunSet.createName */
inline createRun() {
  epochsByRun[createdCount] = epoch;
  createdCount++
}

inline cancelMerge() {
  mergeOutput = NONE;
  mergedRuns = 0
}

/* The next owner starts with these runs, and knows no objects. */
inline changeOwner(inheritedRuns) {
  epoch++;
  phase = ACTIVE;
  storeRuns = inheritedRuns;
  capturedRuns = 0;
  capturedEpoch = 0;
  knownObjects = 0;
  collectedEpoch = 0;
  cancelMerge();
  checkRuns()
}

#define COLLECTION_EPOCH (APPLIES(COLLECT_BY_CAPTURE_EPOCH) -> capturedEpoch : epoch)

/* TaskCheckpointer.collectGarbage, and CheckpointStore.deleteEarlierEpochs. */
inline collectGarbage() {
  deletableRuns = deletableRuns | (knownObjects & ~capturedRuns);
  knownObjects = capturedRuns;
  for (number : 0 .. createdCount - 1) {
    if
    :: collectedEpoch < COLLECTION_EPOCH &&
         (epochsByRun[number] < COLLECTION_EPOCH || !APPLIES(COLLECT_ONLY_EARLIER_EPOCHS)) &&
         !(CONTAINS(capturedRuns, number) && APPLIES(KEEP_INHERITED_RUNS)) ->
       deletableRuns = deletableRuns | SET_OF(number)
    :: else
    fi
  }
  collectedEpoch = COLLECTION_EPOCH
}

active proctype Owner() {
end:
  do
  /* Flusher */
  :: d_step {
       createdCount < RUN_COUNT;
       storeRuns = storeRuns | SET_OF(createdCount);
       createRun()
     }
  /* Merger, which names its output when it starts. */
  :: d_step {
       createdCount < RUN_COUNT && mergeOutput == NONE && storeRuns != 0;
       mergedRuns = storeRuns;
       mergeOutput = createdCount;
       createRun()
     }
  :: d_step {
       mergeOutput != NONE;
       storeRuns = (storeRuns & ~mergedRuns) | SET_OF(mergeOutput);
       cancelMerge();
       checkRuns()
     }
  /* TaskCheckpointer.capture, and the uploads. */
  :: d_step {
       phase == ACTIVE;
       phase = CHECKPOINTING;
       capturedRuns = storeRuns;
       capturedEpoch = epoch;
       if
       :: !APPLIES(DELETE_AFTER_COMMIT) -> collectGarbage()
       :: else
       fi;
       checkRuns()
     }
  /* CommitCheckpoint */
  :: d_step {
       phase == CHECKPOINTING && capturedEpoch == epoch;
       phase = COMMITTED;
       committedRuns = capturedRuns;
       checkRuns()
     }
  /* CheckpointRound.finishCommit, which may follow a RetainTask. */
  :: d_step {
       phase == COMMITTED || (phase == CHECKPOINTING && capturedEpoch < epoch);
       if
       :: phase == COMMITTED -> collectGarbage()
       :: else
       fi;
       phase = ACTIVE;
       capturedRuns = 0;
       capturedEpoch = 0;
       checkRuns()
     }
  /* RetainTask, and TaskStore.setEpoch. A migration waits for no checkpoint. */
  :: d_step {
       epoch < MAX_EPOCH;
       epoch++;
       if
       :: APPLIES(CANCEL_MERGE) -> cancelMerge()
       :: else
       fi
     }
  /* TransferTask or AssignTask. A promoted standby's spills count as flushes of the new epoch. */
  :: d_step { epoch < MAX_EPOCH; changeOwner(committedRuns) }
  od
}
