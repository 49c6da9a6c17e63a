# Expired entries stayed stored among permanent ones

**Found by** an independent test of limits. 40 MB with a TTL of 10 s, written between 60 MB without one, were still stored after 100 s.

**Cause.** A merge started only if half or three quarters of some runs had expired.

**Fix.** A run's writer finds the latest deadline of each table, and stores the earliest of those in place of the last deadline sample. 45 s after that time the run is rewritten.

| Option | Judgment |
| --- | --- |
| Rewrite at the run's earliest deadline | A large run with a long TTL would be rewritten again and again. |
| Rewrite at its latest deadline | A TTL of a year would keep the entries of a TTL of a minute. |
| Use only the samples | They miss a table with under a 64th of the bytes. |
| A new component of `RunFile` | Its records are compared, and would differ across a raise of the feature level. |

**Cost.** A run is rewritten at most once more for each of its expiring tables. The delay lets the merges of tiers replace most small runs first. 0.4.0 reads the new runs, with an estimate that is off by up to a 64th.

**Limits.** A run of 0.4.0 has only its samples, until it is rewritten. From table 128 on, several tables share a first byte, and so the longest of their TTLs.

**Test.** `ExpiryTest.nextOwnerDropsOneExpiredEntryAmongPermanentOnes`.
