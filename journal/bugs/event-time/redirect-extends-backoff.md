# A move makes the records of a retrying producer late

**Found by** seed 5000900018 of the ordered feeds. After an outage of ten minutes, a producer's backoff had reached 10 s. Its retry then waited 6 s on a worker with a full disk, until the task moved.

**Cause.** The move answered "not leader", which is one more failure for the client, so it waited another 10 s. The new owner knew it only as delayed, and waited 2 s for it.

**Fix.** The handover lists the delayed producers as refused, which gives them the time for a whole backoff. Listing *all* redirected producers was rejected without a run:
one whose first batch is in flight has no clock, so each move would hold the windows for 12 s if producers are short-lived.
