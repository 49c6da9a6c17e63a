/*
 * One log across segments: its writer changes segments and keeps going after it is fenced, while
 * the log is truncated and two leaders seal it. A segment is what segment.pml proves of it: a seal
 * picks a length that no acknowledgement ever exceeds. Comments name the code that a step stands for.
 */
#include "common.pml"

#ifndef ENTRY_COUNT
#define ENTRY_COUNT 2
#endif

#define SEGMENT_COUNT 3
#define LEADER_COUNT 2
#define NONE 255

mtype:Rule = {
  REJECT_FENCED_WRITER, SEAL_SPARES, SEAL_BEFORE_FIXING_END, REWRITE_UNACKNOWLEDGED,
  FIRST_SEAL_COUNTS, TRUNCATE_WHOLE_SEGMENTS
};

hidden byte keepsAcknowledgedEntries, keepsEntriesReadable, fixesEndOnce, findsNoGap;

typedef Segment {
  /* In the LogDirectory. The endIndex of an open segment is NONE. */
  bool isRegistered;
  byte endIndex = NONE;
  /* On the writer. All entries from startIndex up to sentEndIndex are on their way to replicas. */
  bool isUsed;
  byte startIndex;
  byte sentEndIndex;
  /* On the replicas, which have acknowledged the entries up to storedEndIndex, or will. */
  byte storedEndIndex;
  bool isSealed
};

Segment segments[SEGMENT_COUNT];

/* LogWriter */
byte currentNumber = NONE;
byte durableEndIndex;

/* LogMetadata */
bool isFenced;
byte logStartIndex;
byte logEndIndex = NONE;

/* The first entry that an ownership record refers to. */
byte neededIndex;

hidden byte number, entryIndex, count, endIndex;

#define FOR_EACH_SEGMENT for (number : 0 .. SEGMENT_COUNT - 1)
#define IS_OPEN(s) (segments[s].isRegistered && segments[s].endIndex == NONE)
#define NEEDS_SEAL(s) (IS_OPEN(s) && (segments[s].isUsed || APPLIES(SEAL_SPARES)))

/* LogReader.listSources finds a segment for each entry that is needed. */
inline checkLog() {
  CHECK(keepsAcknowledgedEntries, durableEndIndex <= logEndIndex);
  for (entryIndex : neededIndex .. (logEndIndex == NONE -> durableEndIndex : logEndIndex) - 1) {
    count = 0;
    FOR_EACH_SEGMENT {
      count = count + (segments[number].startIndex <= entryIndex &&
        entryIndex < (IS_OPEN(number) -> segments[number].storedEndIndex : segments[number].endIndex) &&
        segments[number].isRegistered)
    }
    CHECK(keepsEntriesReadable, count > 0 && entryIndex >= logStartIndex)
  }
  skip
}

/* LogDirectory.registerSegment */
inline registerSegment() {
  !segments[self].isRegistered && (self == 0 || segments[self - 1].isRegistered) &&
    (!isFenced || !APPLIES(REJECT_FENCED_WRITER));
  segments[self].isRegistered = true
}

/* LogWriter.advance, which takes spares in any order. */
inline takeSpare() {
  currentNumber == NONE && segments[self].isRegistered && !segments[self].isUsed;
  currentNumber = self;
  segments[self].isUsed = true;
  FOR_EACH_SEGMENT {
    if
    :: !APPLIES(REWRITE_UNACKNOWLEDGED) ->
       durableEndIndex = MAX(durableEndIndex, segments[number].sentEndIndex)
    :: else
    fi
  }
  segments[self].startIndex = durableEndIndex;
  segments[self].sentEndIndex = durableEndIndex;
  segments[self].storedEndIndex = durableEndIndex
}

/* OpenSegment.sendEntry. An index has the same content in every segment. */
inline sendEntry() {
  currentNumber == self && segments[self].sentEndIndex < ENTRY_COUNT;
  segments[self].sentEndIndex++
}

/* All replicas sync and acknowledge an entry, perhaps after the writer has left the segment. */
inline storeEntry() {
  segments[self].storedEndIndex < segments[self].sentEndIndex && !segments[self].isSealed;
  segments[self].storedEndIndex++
}

/* LogWriter.onAppended */
inline advanceDurableEnd() {
  currentNumber == self && durableEndIndex < segments[self].storedEndIndex;
  durableEndIndex++;
  checkLog()
}

/* LogWriter.leaveSegment. Its CloseSegment either precedes the fence or is rejected. */
inline leaveSegment(isClosed) {
  currentNumber == self && !(isClosed && isFenced);
  currentNumber = NONE;
  segments[self].endIndex = (isClosed -> durableEndIndex : segments[self].endIndex)
}

/* Spares.reconcile */
inline discardSpare() {
  IS_OPEN(self) && !segments[self].isUsed && !isFenced;
  segments[self].isUsed = true;
  segments[self].endIndex = 0
}

/* LogDirectory.truncate */
inline truncateSegment() {
  segments[self].endIndex != NONE && segments[self].endIndex > logStartIndex &&
    (APPLIES(TRUNCATE_WHOLE_SEGMENTS) -> segments[self].endIndex : segments[self].startIndex) <= neededIndex;
  logStartIndex = segments[self].endIndex;
  checkLog()
}

active [SEGMENT_COUNT] proctype SegmentSteps() {
  byte self = _pid;
end:
  do
  :: d_step { registerSegment() }
  :: d_step { takeSpare() }
  :: d_step { sendEntry() }
  :: d_step { storeEntry() }
  :: d_step { advanceDurableEnd() }
  :: d_step { leaveSegment(true) }
  :: d_step { leaveSegment(false) }
  :: d_step { discardSpare() }
  :: d_step { truncateSegment() }
  :: d_step { isFenced && NEEDS_SEAL(self) && !segments[self].isSealed -> segments[self].isSealed = true }
  od
}

/* The extents of one attempt to seal. They are chosen and used within one atomic step. */
byte decidedEndIndexes[SEGMENT_COUNT];
byte decidedNumber;
byte sealCount;

/* SealRules.decideExtent may include entries that only some replicas have. */
inline decideExtents() {
  for (decidedNumber : 0 .. SEGMENT_COUNT - 1) {
    if
    :: segments[decidedNumber].endIndex != NONE && !segments[decidedNumber].isSealed ->
       decidedEndIndexes[decidedNumber] = segments[decidedNumber].endIndex
    :: else ->
       decidedEndIndexes[decidedNumber] = segments[decidedNumber].storedEndIndex;
       do
       :: decidedEndIndexes[decidedNumber] < segments[decidedNumber].sentEndIndex ->
          decidedEndIndexes[decidedNumber]++
       :: break
       od
    fi
  }
  decidedNumber = 0
}

#define IS_EMPTY(s) (decidedEndIndexes[s] <= segments[s].startIndex)

/* LogSealer.submitSeal and LogDirectory.sealLog */
inline sealLog() {
  endIndex = logStartIndex;
  for (count : 1 .. SEGMENT_COUNT) {
    FOR_EACH_SEGMENT {
      if
      :: segments[number].startIndex <= endIndex && endIndex < decidedEndIndexes[number] ->
         endIndex = decidedEndIndexes[number]
      :: else
      fi
    }
  }
  FOR_EACH_SEGMENT {
    CHECK(findsNoGap, IS_EMPTY(number) || segments[number].startIndex <= endIndex)
  }
  if
  :: logEndIndex == NONE || !APPLIES(FIRST_SEAL_COUNTS) ->
     CHECK(fixesEndOnce, logEndIndex == NONE || logEndIndex == endIndex);
     logEndIndex = endIndex;
     FOR_EACH_SEGMENT {
       segments[number].endIndex = (IS_OPEN(number) -> decidedEndIndexes[number] : segments[number].endIndex)
     }
  :: else
  fi;
  FOR_EACH_SEGMENT { decidedEndIndexes[number] = 0 }
  checkLog()
}

#define IS_READY(s) (!NEEDS_SEAL(s) || segments[s].isSealed || !APPLIES(SEAL_BEFORE_FIXING_END))

active proctype Coordinators() {
end:
  do
  :: d_step { !isFenced -> isFenced = true }
  /* A checkpoint may name an index that is not durable yet. */
  :: d_step { neededIndex < ENTRY_COUNT -> neededIndex++ }
  :: atomic {
       isFenced && sealCount < LEADER_COUNT && IS_READY(0) && IS_READY(1) && IS_READY(2) ->
       sealCount++;
       decideExtents();
       d_step { sealLog() }
     }
  od
}
