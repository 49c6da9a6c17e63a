/*
 * One task that logs a changelog in place of slices, across checkpoints, migrations and recoveries.
 * A changelog fits only the store that it was recorded on. A store gets a new id when a replay runs a
 * block again, or when a table is added. Comments name the code that a step stands for.
 */
#include "common.pml"

#ifndef HAS_STANDBY
#define HAS_STANDBY 0
#endif
#define BLOCK_COUNT (5 - HAS_STANDBY)
#define MAX_STORE_ID 2
#define NONE 255

mtype:Rule = {
  AWAIT_CHECKPOINT, CHECK_BASE, START_AFTER_BLOCK, END_AT_NEW_TABLE, CHECK_CHECKPOINT,
  NAME_SERIES_IN_CUT
};

hidden byte replaysEveryBlock, appliesChangelogToItsStore;

/* A block has a changelog unless its base is NONE. */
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

/* The same for the standby's last cut, and the checkpoints that it knows, as in standby.pml. */
byte cutStart;
byte cutStoreId;
byte cutSeriesBase;
bool knowsCommitted;
bool knowsCaptured;

/* The owner's ChangelogRecorder. */
byte seriesBase = NONE;
bool isCheckpointed;
bool hasBlockSinceSnapshot;

hidden byte number, changelogEnd;

inline endSeries() {
  seriesBase = NONE;
  isCheckpointed = false
}

inline changeOwner() {
  endSeries();
  hasBlockSinceSnapshot = false;
  capturedStart = NONE
}

/* Replay.hasChangelog and BlockExecutor.runStep */
inline replayLog(firstBlock, firstStoreId, isOtherSeries) {
  lastStoreId++;
  storeId = firstStoreId;
  changelogEnd = firstBlock;
  for (number : firstBlock .. durableEnd - 1) {
    if
    :: blocks[number].base != NONE && number == changelogEnd && !isOtherSeries &&
       IMPLIES(APPLIES(CHECK_BASE), blocks[number].base <= firstBlock) ->
       CHECK(appliesChangelogToItsStore, blocks[number].storeId == storeId);
       changelogEnd++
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
  /* BlockExecutor.verifyBlock */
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
       knowsCaptured = false;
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
       knowsCommitted = knowsCaptured || (knowsCommitted && !APPLIES(CHECK_CHECKPOINT));
       durableEnd = MAX(durableEnd, checkpointStart);
       isCheckpointed = isCheckpointed || checkpointStart >= seriesBase;
       capturedStart = NONE
     }
  /* A migration, which copies the store. */
  :: d_step { durableEnd == processedEnd; changeOwner() }
  /* A recovery. */
  :: d_step {
       lastStoreId <= MAX_STORE_ID;
       changeOwner();
       replayLog(checkpointStart, checkpointStoreId, false)
     }
  /* A delta, which copies the store. */
  :: d_step {
       HAS_STANDBY && durableEnd == processedEnd;
       cutStart = processedEnd;
       cutStoreId = storeId;
       cutSeriesBase = seriesBase;
       knowsCommitted = true;
       knowsCaptured = true
     }
  /* A promotion. Without CHECK_CHECKPOINT, it only compares block numbers. */
  :: d_step {
       lastStoreId <= MAX_STORE_ID && knowsCommitted && cutStart >= checkpointStart;
       changeOwner();
       replayLog(cutStart, cutStoreId,
         (APPLIES(NAME_SERIES_IN_CUT) && blocks[number].base != cutSeriesBase))
     }
  od
}
