/*
 * The deletion of bundles, which hold the checkpoints of several tasks. Two tasks start on one of two
 * workers, and move or fail over separately. A collector may act on any commit that it has ever seen.
 * Comments name the code that a step stands for.
 */
#include "common.pml"

#define TASK_COUNT 2
#define BUNDLE_COUNT 4
#define MAX_EPOCH 2
#define NONE 255
#define ENTRY(bundle, task) ((bundle) * TASK_COUNT + (task))

mtype:Rule = { KEEP_UNCOMMITTED_BUNDLE, KEEP_REFERENCED_BUNDLE, WAIT_FOR_ALL_TASKS };

hidden byte keepsNeededBundles;

/* The BundleEntry of each bundle and task. Epoch 0 stands for none, and a number for the round. */
byte bundleCount;
byte entryEpochs[BUNDLE_COUNT * TASK_COUNT];
byte entryReferences[BUNDLE_COUNT * TASK_COUNT];
byte deletedBundles;

/* The ownership records, and the bundle whose commit each owner awaits. */
byte epochs[TASK_COUNT] = 1;
byte owners[TASK_COUNT];
byte committedBundles[TASK_COUNT] = NONE;
byte pendingBundles[TASK_COUNT] = NONE;

/* BundleCollector.committedEntries */
byte knownBundles[TASK_COUNT] = NONE;

hidden byte task, bundle, entryCount, releaseCount;

#define GET_REFERENCES(bundle, task) (bundle == NONE -> 0 : entryReferences[ENTRY(bundle, task)])
#define CAN_START(worker, task) (owners[task] == worker && pendingBundles[task] == NONE)

/* BundleEntry.isLaterThan */
#define GET_ORDER(bundle, task) (entryEpochs[ENTRY(bundle, task)] * BUNDLE_COUNT + bundle)

inline checkBundles() {
  for (task : 0 .. TASK_COUNT - 1) {
    CHECK(keepsNeededBundles, (deletedBundles & GET_REFERENCES(committedBundles[task], task)) == 0)
  }
}

/* CheckpointRound.appendManifest. A merge or a relocation drops the references to earlier bundles. */
inline appendManifest(capturedTask, keepsRuns) {
  entryEpochs[ENTRY(bundleCount, capturedTask)] = epochs[capturedTask];
  entryReferences[ENTRY(bundleCount, capturedTask)] =
    SET_OF(bundleCount) | (keepsRuns -> GET_REFERENCES(committedBundles[capturedTask], capturedTask) : 0);
  pendingBundles[capturedTask] = bundleCount
}

/* BundleCollector.deleteReleasedBundles */
inline deleteReleasedBundles() {
  for (bundle : 0 .. BUNDLE_COUNT - 1) {
    entryCount = 0;
    releaseCount = 0;
    for (task : 0 .. TASK_COUNT - 1) {
      if
      :: entryEpochs[ENTRY(bundle, task)] > 0 ->
         entryCount++;
         releaseCount = releaseCount + (knownBundles[task] != NONE &&
           (GET_ORDER(knownBundles[task], task) > GET_ORDER(bundle, task) || !APPLIES(KEEP_UNCOMMITTED_BUNDLE)) &&
           !(CONTAINS(GET_REFERENCES(knownBundles[task], task), bundle) && APPLIES(KEEP_REFERENCED_BUNDLE)))
      :: else
      fi
    }
    if
    :: releaseCount > 0 && (releaseCount == entryCount || !APPLIES(WAIT_FOR_ALL_TASKS)) ->
       deletedBundles = deletedBundles | SET_OF(bundle)
    :: else
    fi
  }
  checkBundles()
}

inline runRound(keepsRuns, includesOtherTask) {
  bundleCount < BUNDLE_COUNT && pendingBundles[_pid] == NONE &&
    (!includesOtherTask || CAN_START(owners[_pid], 1 - _pid));
  appendManifest(_pid, keepsRuns);
  if
  :: includesOtherTask -> appendManifest(1 - _pid, true)
  :: else
  fi;
  bundleCount++
}

active [TASK_COUNT] proctype Task() {
end:
  do
  :: d_step { runRound(false, false) }
  :: d_step { runRound(false, true) }
  :: d_step { runRound(true, false) }
  :: d_step { runRound(true, true) }
  /* CommitCheckpoints, which may reject some of its tasks. */
  :: d_step {
       pendingBundles[_pid] != NONE;
       committedBundles[_pid] = pendingBundles[_pid];
       pendingBundles[_pid] = NONE;
       checkBundles();
       skip
     }
  /* TransferTask or AssignTask, after which the pending commit is rejected. */
  :: d_step {
       epochs[_pid] < MAX_EPOCH;
       epochs[_pid]++;
       owners[_pid] = 1 - owners[_pid];
       pendingBundles[_pid] = NONE
     }
  /* BundleCollector.recordCommit, after a commit or a survey. */
  :: d_step { knownBundles[_pid] = committedBundles[_pid]; deleteReleasedBundles(); skip }
  od
}
