/*
 * The sealing of one open segment. Its writer is fenced but keeps appending, while replicas restart
 * and leaders come and go. Comments name the code that a step stands for.
 */
#include "common.pml"

/* The nodes below REPLICA_COUNT are the segment's replicas. The others can receive a copy. */
#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef REPLICA_COUNT
#define REPLICA_COUNT 3
#endif
#ifndef ENTRY_COUNT
#define ENTRY_COUNT 2
#endif
/* How many restarts may come with an old or an empty disk. The count stops at 2, so 3 is no limit. */
#ifndef MAX_DISK_FAULTS
#define MAX_DISK_FAULTS 1
#endif
/* If 0, every faulty disk is empty. */
#ifndef HAS_OLD_DISKS
#define HAS_OLD_DISKS 1
#endif

#define NONE 255

mtype:Rule = {
  SYNC_BEFORE_ACKNOWLEDGING, WAIT_FOR_ALL_REPLICAS, REFUSE_AFTER_SEAL, REFUSE_AFTER_RESTART,
  DISTRUST_RESTARTED, TAKE_LONGEST_RESTARTED, IGNORE_COPIED_FILES, REQUIRE_SECOND_COPY
};

hidden byte keepsAcknowledgedEntries, keepsEntriesReadable, decidesWithEnoughResponses;

/* OPEN and SEALED files are still served by the incarnation that the segment names. */
mtype:FileState = { MISSING, OPEN, SEALED, RESTARTED, COPIED, NO_RESPONSE };

/* The length counts the entries that are synced. */
typedef File { mtype:FileState state; byte length };

File files[NODE_COUNT];
byte diskFaultCount;

/* The highest acknowledgement that each replica has sent, and what the writer has made of them. */
byte acknowledgedLengths[REPLICA_COUNT];
byte durableLength;

/* The leader's responses, and the content of its SealLog. */
File responses[NODE_COUNT];
byte sealedLength = NONE;
byte holders;

hidden byte node, count, shortestUnrestarted, longestRestarted, restartedCount, responseCount;
hidden byte decidedLength;

#define FOR_EACH_NODE for (node : 0 .. NODE_COUNT - 1)
#define FOR_EACH_REPLICA for (node : 0 .. REPLICA_COUNT - 1)
#define IS_UNRESTARTED(file) (file.state == OPEN || file.state == SEALED)

inline checkSealedSegment() {
  count = 0;
  FOR_EACH_NODE { count = count + (CONTAINS(holders, node) && files[node].length >= sealedLength) }
  if
  :: sealedLength != NONE ->
     CHECK(keepsAcknowledgedEntries, durableLength <= sealedLength);
     CHECK(keepsEntriesReadable, IMPLIES(diskFaultCount <= 1, count > 0))
  :: else
  fi
}

/* OpenSegment.recordAcknowledgement, any time after the acknowledgements were sent. */
inline advanceDurableLength() {
  count = 0;
  FOR_EACH_REPLICA { count = count + (acknowledgedLengths[node] > durableLength) }
  durableLength = durableLength + (count >= (APPLIES(WAIT_FOR_ALL_REPLICAS) -> REPLICA_COUNT : 2));
  checkSealedSegment()
}

/* AppendService.appendEntry. A write that began before the seal still ends. */
inline appendEntry() {
  files[self].length < ENTRY_COUNT &&
    (IS_UNRESTARTED(files[self]) || (files[self].state == RESTARTED && !APPLIES(REFUSE_AFTER_RESTART)));
  files[self].length++;
  if
  :: files[self].state != SEALED || !APPLIES(REFUSE_AFTER_SEAL) ->
     acknowledgedLengths[self] = files[self].length + !APPLIES(SYNC_BEFORE_ACKNOWLEDGING)
  :: else
  fi
}

inline sealFile() {
  files[self].state = (files[self].state == OPEN -> SEALED : files[self].state)
}

/* RecoveryService.sealSegments. The leader may use the response long after the file has changed. */
inline respondToSeal() {
  sealedLength == NONE;
  sealFile();
  responses[self].state = files[self].state;
  responses[self].length = files[self].length
}

/* SegmentCopy, which any leader may have requested, and which may end after any step. */
inline advanceCopy() {
  count = 0;
  FOR_EACH_NODE { count = count + (files[node].length > files[self].length) }
  if
  :: count > 0 && files[self].state == MISSING -> files[self].state = COPIED
  :: count > 0 && files[self].state != MISSING -> sealFile(); files[self].length++
  :: else
  fi
}

inline restartNode() {
  files[self].state = (IS_UNRESTARTED(files[self]) -> RESTARTED : files[self].state)
}

/* A corrupt entry has the effect of an old disk, and a corrupt file header that of an empty one. */
inline restartWithFaultyDisk() {
  diskFaultCount < MAX_DISK_FAULTS && files[self].state != MISSING;
  diskFaultCount = MIN(diskFaultCount + 1, 2);
  restartNode();
  if
  :: files[self].state = MISSING; files[self].length = 0
  :: HAS_OLD_DISKS ->
     do
     :: files[self].length > 0 -> files[self].length--
     :: break
     od
  fi;
  skip;
  d_step { checkSealedSegment() }
}

/* SealRules.decideExtent, after its wait for a silent replica, and without extendOverCorruption. */
inline decideExtent() {
  shortestUnrestarted = NONE;
  longestRestarted = NONE;
  restartedCount = 0;
  responseCount = 0;
  FOR_EACH_REPLICA {
    responseCount = responseCount + (responses[node].state != NO_RESPONSE);
    if
    :: IS_UNRESTARTED(responses[node]) ->
       shortestUnrestarted = MIN(shortestUnrestarted, responses[node].length)
    :: responses[node].state == RESTARTED ||
         (responses[node].state == COPIED && !APPLIES(IGNORE_COPIED_FILES)) ->
       restartedCount++;
       if
       :: restartedCount == 1 -> longestRestarted = responses[node].length
       :: restartedCount > 1 && APPLIES(TAKE_LONGEST_RESTARTED) ->
          longestRestarted = MAX(longestRestarted, responses[node].length)
       :: else
       fi
    :: else
    fi
  }
  if
  :: shortestUnrestarted != NONE -> decidedLength = shortestUnrestarted
  :: shortestUnrestarted == NONE &&
       (responseCount == REPLICA_COUNT || !APPLIES(DISTRUST_RESTARTED)) ->
     decidedLength = longestRestarted
  :: else -> decidedLength = NONE
  fi
}

inline discardResponse(responder) {
  responses[responder].state = NO_RESPONSE;
  responses[responder].length = 0
}

/* LogSealer.evaluate, and the commit of its SealLog. */
inline sealSegment() {
  sealedLength == NONE;
  decideExtent();
  CHECK(decidesWithEnoughResponses,
    IMPLIES(shortestUnrestarted != NONE || (responseCount == REPLICA_COUNT && diskFaultCount <= 1),
      decidedLength != NONE));
  count = 0;
  FOR_EACH_NODE { count = count + (responses[node].length >= decidedLength) }
  if
  :: count >= (APPLIES(REQUIRE_SECOND_COPY) -> 2 : 1) ->
     sealedLength = decidedLength;
     FOR_EACH_NODE {
       holders = holders | (responses[node].length >= decidedLength -> SET_OF(node) : 0);
       discardResponse(node)
     }
     checkSealedSegment()
  :: else
  fi
}

proctype Node(byte self) {
end:
  do
  :: d_step { appendEntry() }
  :: d_step { respondToSeal() }
  /* The response is lost or expires, or another leader starts over. */
  :: d_step { discardResponse(self) }
  :: d_step { advanceCopy() }
  :: d_step { restartNode() }
  :: atomic { restartWithFaultyDisk() }
  od
}

/* The segment is registered only once all its replicas have a file. */
init {
  atomic {
    FOR_EACH_NODE {
      files[node].state = (node < REPLICA_COUNT -> OPEN : MISSING);
      discardResponse(node);
      run Node(node)
    }
  }
end:
  do
  :: d_step { advanceDurableLength() }
  :: d_step { sealSegment() }
  od
}
