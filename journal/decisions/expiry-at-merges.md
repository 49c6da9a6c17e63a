# Dropping expired entries at merges

## Problem

A map with a TTL cost 28 times as much as a plain value. Each mapping was three entries, and later three tombstones.

## Decision

The runtime keeps a deadline in the value, and its reads treat an expired entry as absent. Whether the store still holds one is then invisible,
so a replay gives the same results whenever merges ran. The store gets a `DeadlineReader` and the task's logged time, and treats an expired entry as a tombstone.
It cannot simply omit one: an older run may hold an earlier value with a later deadline.

**The time of a merge is not the task's present time.** A checkpoint lists the runs when its flush ends, which may be seconds after its capture. A merge that started in between
would drop entries that a replay from that checkpoint still reads. A flush uses the time of its snapshot, and a merge that of the oldest unfinished flush.

| Knowing when to merge | Verdict |
| --- | --- |
| Wait for the existing rules | Nothing supersedes an expired entry, so large runs would stay for good. |
| Remember deadlines for the runs that this worker wrote | Each move or restart would leave its runs behind. |
| Read some blocks of each run | It needs remote reads, and their scheduling. |
| **64 sampled deadlines in the run's index** | Chosen. It takes 512 bytes, only in runs with deadlines. |

A run is rewritten alone once three quarters have expired. At a half, a steady stream would rewrite as much as it writes. At three quarters it is at most a third (calculated).

## Limits

- A task without blocks logs no time, and frees nothing.
- The runs of a restore and a standby's spills have no samples. They lose their expired entries only when another rule merges them.

## A later measurement

At `7cd95514`, 18.5 million keys that expired within three minutes held acknowledgements for up to 184 s, and only 380 to 1,000 of 5,000 records/s were accepted.
The same load on two workers (a TTL of 200 s, 100,000 new keys/s for 185 s, then 5,000/s) now had all records accepted throughout the expiry.
The slowest of every 256th acknowledgement took 159 ms, and the state shrank to 28 MB. That is one run, on an overloaded machine, where the load phase itself had stalls of up to 11 s.
