/*
 * One task that logs effects in place of slices, across checkpoints, migrations and recoveries.
 * Effects fit only the store that they were recorded on. A store gets a new id when a replay runs a
 * block again, or when a table is added. Comments name the code that a step stands for.
 */
#include "common.pml"

#define BLOCK_COUNT 5
#define MAX_STORE_ID 2
#define NONE 255

mtype:Rule = { AWAIT_CHECKPOINT, CHECK_BASE, START_AFTER_BLOCK, END_AT_NEW_TABLE };

hidden byte replaysEveryBlock, appliesEffectsToTheirStore;

/* A block has effects unless its base is NONE. */
typedef LoggedBlock { byte base = NONE; byte storeId; bool lacksSlices };

LoggedBlock blocks[BLOCK_COUNT];
byte processedEnd;
byte durableEnd;
byte storeId;
byte lastStoreId;

/* The first unprocessed block and the store of the committed checkpoint, and of a captured one. */
byte checkpointStart;
byte checkpointStoreId;
byte capturedStart = NONE;
byte capturedStoreId;

/* The owner's ChangelogRecorder. */
byte seriesBase = NONE;
bool isCheckpointed;
bool hasBlockSinceSnapshot;

hidden byte number, effectsEnd;

inline endSeries() {
  seriesBase = NONE;
  isCheckpointed = false
}

inline changeOwner() {
  endSeries();
  hasBlockSinceSnapshot = false;
  capturedStart = NONE
}

/* Replay.hasChangelog and TaskExecution.runStep */
inline replayLog() {
  lastStoreId++;
  storeId = checkpointStoreId;
  effectsEnd = checkpointStart;
  for (number : checkpointStart .. durableEnd - 1) {
    if
    :: blocks[number].base != NONE && number == effectsEnd &&
       IMPLIES(APPLIES(CHECK_BASE), blocks[number].base <= checkpointStart) ->
       CHECK(appliesEffectsToTheirStore, blocks[number].storeId == storeId);
       effectsEnd++
    :: else ->
       CHECK(replaysEveryBlock, !blocks[number].lacksSlices);
       storeId = lastStoreId
    fi
  }
  processedEnd = durableEnd
}

active proctype Task() {
end:
  do
  /* Task.verifyBlock */
  :: d_step {
       processedEnd < BLOCK_COUNT;
       blocks[processedEnd].base = seriesBase;
       blocks[processedEnd].storeId = storeId;
       blocks[processedEnd].lacksSlices =
         seriesBase != NONE && IMPLIES(APPLIES(AWAIT_CHECKPOINT), isCheckpointed);
       processedEnd++;
       hasBlockSinceSnapshot = true
     }
  /* The next block's effects are too large. */
  :: d_step { endSeries() }
  /* TaskState.openTable, between two blocks. */
  :: d_step {
       lastStoreId < MAX_STORE_ID;
       lastStoreId++;
       storeId = lastStoreId;
       if
       :: APPLIES(END_AT_NEW_TABLE) -> endSeries()
       :: else
       fi
     }
  /* GroupCommit.onDurable */
  :: d_step { durableEnd < processedEnd; durableEnd++ }
  /* ChangelogRecorder.onSnapshotTaken. An earlier capture is abandoned. */
  :: d_step {
       capturedStart = processedEnd;
       capturedStoreId = storeId;
       if
       :: seriesBase == NONE && IMPLIES(APPLIES(START_AFTER_BLOCK), hasBlockSinceSnapshot) ->
          seriesBase = processedEnd
       :: else
       fi;
       hasBlockSinceSnapshot = false
     }
  /* CommitCheckpoints and ChangelogRecorder.onCheckpointCommitted */
  :: d_step {
       capturedStart != NONE;
       checkpointStart = capturedStart;
       checkpointStoreId = capturedStoreId;
       durableEnd = MAX(durableEnd, checkpointStart);
       isCheckpointed = isCheckpointed || checkpointStart >= seriesBase;
       capturedStart = NONE
     }
  /* A migration, which copies the store. */
  :: d_step { durableEnd == processedEnd; changeOwner() }
  /* A recovery. */
  :: d_step { lastStoreId <= MAX_STORE_ID; changeOwner(); replayLog() }
  od
}
