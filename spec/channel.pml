/*
 * One channel: its slices, refusals, acks and retransmissions, while the source task recovers
 * and the target task moves between two workers. A task is what ownership.pml proves of it: its next
 * owner has all that was durable. Comments name the code that a step stands for.
 */
#include "common.pml"

#ifndef SLICE_COUNT
#define SLICE_COUNT 3
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif

#define WORKER_COUNT 2
#define MAX_FRAMES_IN_FLIGHT 3
/* Once the faults have ended, more rewinds than this mean that the channel is not converging. */
#define MAX_FINAL_REWINDS 2

mtype:Rule = {
  REFUSE_AFTER_GAP, DISCARD_DUPLICATES, ACK_ONLY_DURABLE, REPORT_REFUSALS,
  AWAIT_REFUSALS, REWIND_AFTER_CLOSE, REWIND_FOR_NEW_OWNER, IGNORE_ACKS_AFTER_CLOSE
};

hidden byte admitsOnceInOrder, keepsAcknowledgedSlices, finishesAfterFaults;

/* A refusal is on its way to the sender while a frame is REFUSED, and has arrived if DISCARDED. */
mtype:FrameState = { SENT, ACCEPTED, REFUSED, DISCARDED };

/* A frame with one slice. Its ack waits until the first ackEnd slices are durable. */
typedef Frame { mtype:FrameState state; byte sequence; bool isCurrentAttempt; byte ackEnd };

/* A worker that may own the target task, and the source's PeerLink to it. */
typedef Worker {
  byte admittedEnd;
  byte durableEnd;
  /* An ack of a closed link is still on its way, within a frame of the opposite link. */
  bool hasLateAck;
  byte frameCount;
  Frame frames[MAX_FRAMES_IN_FLIGHT]
};

Worker workers[WORKER_COUNT];
byte owner;
/* The previous owner has been fenced, and goes on admitting. Nothing becomes durable there. */
bool hasStaleOwner;

/* The source's route, and its Channel. The slices from sentEnd on are unsent. */
byte route;
byte peer;
byte acknowledgedEnd;
byte sentEnd;

byte remainingFaults = MAX_FAULTS;
bool hasFaults = true;
byte finalRewindCount;

hidden byte worker, frameIndex, linkIndex, slot, sequence;

#define ME workers[self]

inline findFirstFrame(frameState) {
  frameIndex = 0;
  do
  :: frameIndex < ME.frameCount && ME.frames[frameIndex].state != frameState -> frameIndex++
  :: else -> break
  od
}

#define HAS_STATE(i, frameState) (i < ME.frameCount && ME.frames[i].state == frameState)
#define HAS_FRAME(frameState) \
  (HAS_STATE(0, frameState) || HAS_STATE(1, frameState) || HAS_STATE(2, frameState))

inline removeFirstFrame() {
  for (slot : 1 .. MAX_FRAMES_IN_FLIGHT - 1) {
    ME.frames[slot - 1].state = ME.frames[slot].state;
    ME.frames[slot - 1].sequence = ME.frames[slot].sequence;
    ME.frames[slot - 1].isCurrentAttempt = ME.frames[slot].isCurrentAttempt;
    ME.frames[slot - 1].ackEnd = ME.frames[slot].ackEnd
  }
  ME.frameCount--;
  ME.frames[ME.frameCount].state = 0;
  ME.frames[ME.frameCount].sequence = 0;
  ME.frames[ME.frameCount].isCurrentAttempt = false;
  ME.frames[ME.frameCount].ackEnd = 0
}

/* Channel.rewindTo */
inline rewindTo(firstSequence) {
  sentEnd = MAX(acknowledgedEnd, MIN(sentEnd, firstSequence));
  for (linkIndex : 0 .. WORKER_COUNT - 1) {
    for (slot : 0 .. MAX_FRAMES_IN_FLIGHT - 1) { workers[linkIndex].frames[slot].isCurrentAttempt = false }
  }
  skip
}

/* Channel.onFailed, which ignores an earlier attempt. */
inline reportFailure(failedIndex) {
  if
  :: ME.frames[failedIndex].isCurrentAttempt && ME.frames[failedIndex].state != DISCARDED ->
     sequence = ME.frames[failedIndex].sequence;
     rewindTo(sequence);
     finalRewindCount = finalRewindCount + !hasFaults;
     CHECK(finishesAfterFaults, finalRewindCount <= MAX_FINAL_REWINDS)
  :: else
  fi
}

/* Channel.transmit, which runs only while a slice is unsent. */
inline transmitSlice() {
  route == self && sentEnd < SLICE_COUNT && ME.frameCount < MAX_FRAMES_IN_FLIGHT;
  if
  :: peer != route && APPLIES(REWIND_FOR_NEW_OWNER) -> rewindTo(0)
  :: else
  fi;
  peer = route;
  ME.frames[ME.frameCount].state = SENT;
  ME.frames[ME.frameCount].sequence = sentEnd;
  ME.frames[ME.frameCount].isCurrentAttempt = true;
  ME.frameCount++;
  sentEnd++
}

/* HandoffReceiver.offerSlices and SliceIntake.offerSlice */
inline receiveFrame(hasCapacity) {
  findFirstFrame(SENT);
  sequence = ME.frames[frameIndex].sequence;
  if
  :: self != owner && !hasStaleOwner -> ME.frames[frameIndex].state = REFUSED
  :: else ->
     if
     :: sequence < ME.admittedEnd && APPLIES(DISCARD_DUPLICATES) -> ME.frames[frameIndex].state = ACCEPTED
     :: sequence > ME.admittedEnd && APPLIES(REFUSE_AFTER_GAP) -> ME.frames[frameIndex].state = REFUSED
     :: sequence == ME.admittedEnd && !hasCapacity -> ME.frames[frameIndex].state = REFUSED
     :: else ->
        CHECK(admitsOnceInOrder, sequence == ME.admittedEnd);
        ME.admittedEnd++;
        ME.frames[frameIndex].state = ACCEPTED
     fi
  fi;
  ME.frames[frameIndex].ackEnd = (APPLIES(ACK_ONLY_DURABLE) -> ME.admittedEnd : 0)
}

/* PeerLink.onMessage */
inline receiveRefusal() {
  HAS_FRAME(REFUSED) && APPLIES(REPORT_REFUSALS);
  findFirstFrame(REFUSED);
  reportFailure(frameIndex);
  ME.frames[frameIndex].state = DISCARDED
}

inline acknowledgeFrame() {
  if
  :: ME.frames[0].state != DISCARDED ->
     acknowledgedEnd = MAX(acknowledgedEnd, ME.frames[0].sequence + 1);
     sentEnd = MAX(sentEnd, acknowledgedEnd)
  :: else
  fi;
  removeFirstFrame();
  CHECK(keepsAcknowledgedSlices, acknowledgedEnd <= workers[owner].durableEnd)
}

#define HAS_ACK \
  (ME.frameCount > 0 && ME.frames[0].state != SENT && ME.frames[0].ackEnd <= ME.durableEnd)

/* PeerLink.applyAck. An ack can overtake a refusal, and then waits for it. */
inline receiveAck() {
  HAS_ACK &&
    (ME.frames[0].state != REFUSED || !APPLIES(REPORT_REFUSALS) || !APPLIES(AWAIT_REFUSALS));
  acknowledgeFrame()
}

/* PeerLink.onAck */
inline receiveLateAck() {
  ME.hasLateAck;
  ME.hasLateAck = false;
  if
  :: ME.frameCount > 0 && !APPLIES(IGNORE_ACKS_AFTER_CLOSE) -> acknowledgeFrame()
  :: else
  fi
}

/* PeerLink.close, after a reset, a timeout, or the peer's fence. */
inline closeLink() {
  ME.hasLateAck = ME.hasLateAck || HAS_ACK;
  do
  :: ME.frameCount > 0 && APPLIES(REWIND_AFTER_CLOSE) -> reportFailure(0); removeFirstFrame()
  :: ME.frameCount > 0 && !APPLIES(REWIND_AFTER_CLOSE) -> removeFirstFrame()
  :: else -> break
  od;
  skip
}

#define CAN_FAIL (remainingFaults > 0)

active [WORKER_COUNT] proctype WorkerSteps() {
  byte self = _pid;
end:
  do
  :: d_step { transmitSlice() }
  :: d_step { HAS_FRAME(SENT); receiveFrame(true) }
  :: d_step { self == owner && ME.durableEnd < ME.admittedEnd; ME.durableEnd++ }
  :: d_step { receiveRefusal() }
  :: d_step { receiveAck() }
  :: d_step { receiveLateAck() }
  :: d_step { self != owner && hasStaleOwner && ME.frameCount > 0; closeLink() }
  :: d_step { CAN_FAIL && HAS_FRAME(SENT); remainingFaults--; receiveFrame(false) }
  :: d_step { CAN_FAIL && ME.frameCount > 0; remainingFaults--; closeLink() }
  od
}

/* The other worker takes over with the first nextEnd slices. */
inline changeOwner(nextEnd) {
  remainingFaults--;
  workers[1 - owner].admittedEnd = nextEnd;
  workers[1 - owner].durableEnd = nextEnd;
  owner = 1 - owner
}

active proctype Environment() {
  do
  :: d_step { route != owner; route = owner }
  /* A migration, which waits until all that the target has admitted is durable. */
  :: d_step {
       CAN_FAIL && !hasStaleOwner && workers[owner].durableEnd == workers[owner].admittedEnd;
       changeOwner(workers[owner].durableEnd)
     }
  /* A recovery of the target. The seal may include slices that were not known to be durable. */
  :: d_step { CAN_FAIL && !hasStaleOwner; hasStaleOwner = true; changeOwner(workers[owner].durableEnd) }
  :: d_step { CAN_FAIL && !hasStaleOwner; hasStaleOwner = true; changeOwner(workers[owner].admittedEnd) }
  /* A recovery of the source. Its replay makes the same slices, and it has new links. */
  :: d_step {
       CAN_FAIL && acknowledgedEnd > 0;
       remainingFaults--;
       for (worker : 0 .. WORKER_COUNT - 1) {
         for (slot : 0 .. MAX_FRAMES_IN_FLIGHT - 1) {
           workers[worker].frames[slot].state = 0;
           workers[worker].frames[slot].sequence = 0;
           workers[worker].frames[slot].ackEnd = 0
         }
         workers[worker].frameCount = 0
       }
       acknowledgedEnd = 0;
       rewindTo(0)
     }
  :: atomic { route == owner; hasFaults = false; remainingFaults = 0; break }
  od;
  atomic { timeout; CHECK(finishesAfterFaults, acknowledgedEnd == SLICE_COUNT) }
}
