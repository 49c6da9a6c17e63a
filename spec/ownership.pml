/*
 * One task: its blocks, checkpoints, migrations and recoveries, on workers that go on running
 * after they are fenced. A log is what log.pml proves of it: a sequence whose sealed end is
 * at or after its durable end, for good. Comments name the code that a step stands for.
 */
#include "common.pml"

#ifndef BLOCK_COUNT
#define BLOCK_COUNT 2
#endif
#ifndef MAX_MIGRATIONS
#define MAX_MIGRATIONS 1
#endif
#ifndef MAX_FENCES
#define MAX_FENCES 1
#endif
/* How many commands may be applied once more, at any time after their outcome. */
#ifndef MAX_DELAYED_COMMANDS
#define MAX_DELAYED_COMMANDS 0
#endif

#define WORKER_COUNT 3
#define MAX_EPOCH (1 + MAX_MIGRATIONS + MAX_FENCES)
#define OPEN 255

#if MAX_EPOCH > 5 || BLOCK_COUNT > 3 || MAX_FENCES >= WORKER_COUNT
#error The model supports at most 5 epochs, 3 blocks and 2 fences.
#endif

mtype:Rule = {
  PROCESS_ONLY_DURABLE, SEAL_BEFORE_ASSIGNING, FREEZE_SOURCE, HAND_OVER_ONLY_DURABLE,
  RETAIN_BEFORE_RESUMING, COMPARE_EPOCH, ACCEPT_REPEATS, KEEP_SOURCE_RANGE, COMPARE_PARENT,
  READ_CHECKPOINT_FROM_RECORD, AWAIT_OUTCOME, SKIP_REPEATED_BLOCKS, KEEP_CLOSED_RANGES,
  TIME_OUT_HANDOVER
};

hidden byte hasOneHistory, recordDescribesTask, acceptsOwnersCheckpoint, finishesAfterFaults;

#include "ownership-state.pml"
#include "ownership-coordinator.pml"
#include "ownership-worker.pml"

/* A fenced worker may run for any time. Once the faults have ended, nothing may depend on it. */
proctype WorkerSteps(byte self) provided (hasFaults || !workers[self].isFenced) {
end:
  do
  :: d_step { admitBlock() }
  :: d_step { ME.hasUnloggedBlock; commitGroup() }
  :: d_step { makeDurable() }
  :: d_step { startCheckpoint() }
  :: d_step { sendHandover((self + 1) % WORKER_COUNT) }
  :: d_step { sendHandover((self + 2) % WORKER_COUNT) }
  :: d_step { abortMigration() }
  :: d_step { receiveHandover(true) }
  :: d_step { followRoute(2) }
  :: d_step { followRoute(3) }
  :: d_step { followRoute(4) }
  :: d_step { followRoute(5) }
  :: d_step { describeTask() }
  :: d_step { finishRecovery() }
  :: d_step { executeCommand(); handleOutcome() }
  :: d_step { assignTask() }
  od
}

proctype Sealer(byte self) {
end:
  do
  :: atomic { sealLog() }
  od
}

/* The steps that may never happen. */
proctype Disturbances(byte self) provided (hasFaults) {
end:
  do
  :: d_step { freezeTask() }
  :: d_step { truncateLog() }
  :: d_step { remainingFences > 0 && !ME.isFenced; remainingFences--; ME.isFenced = true }
  :: d_step { receiveHandover(false) }
  :: d_step { executeCommand() }
  :: d_step {
       remainingDelayedCommands > 0 && !IS_IDLE && delayedCommand.kind == NO_COMMAND;
       remainingDelayedCommands--;
       COPY_COMMAND(delayedCommand, ME.command);
       executeCommand();
       handleOutcome()
     }
  od
}

init {
  atomic {
    beginEpoch(0);
    workers[0].phase = RUNNING;
    workers[0].epoch = 1;
    workers[0].routeEpoch = 1;
    for (result : 0 .. WORKER_COUNT - 1) {
      run WorkerSteps(result);
      run Sealer(result);
      run Disturbances(result)
    }
  }
  do
  :: d_step {
       delayedCommand.kind != NO_COMMAND;
       COPY_COMMAND(applied, delayedCommand);
       COPY_COMMAND(delayedCommand, blankCommand);
       applyCommand()
     }
  :: atomic {
       delayedCommand.kind == NO_COMMAND;
       hasFaults = false;
       remainingMigrations = 0;
       remainingFences = 0;
       remainingDelayedCommands = 0;
       break
     }
  od;
  /* When no step is left, the task runs on a live owner, with all blocks released and checkpointed. */
  atomic {
    timeout;
    CHECK(finishesAfterFaults, !workers[record.owner].isFenced && workers[record.owner].phase == RUNNING &&
      LENGTH(releasedHistory) == BLOCK_COUNT &&
      record.checkpoint == releasedHistory && record.closedCount == 0)
  }
}
