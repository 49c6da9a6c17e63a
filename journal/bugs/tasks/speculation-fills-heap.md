# A speculative call filled the heap before its timeout

**Found by** an independent test of the operator's tools. Correct code added a frame of 96 kB for each sequence number that a device had skipped. A plain deploy ended workers in 3 of 3 runs, and both at once in two.

**Cause.** The comparison of keys repeats a record on a state that includes it, which made that loop endless. The watchdog did look at the heap, but every 250 ms, only after a whole such interval of blocking, and from 80%.
The loop filled a gigabyte sooner. Catching the `OutOfMemoryError` does not help, since the JVM's first one ends the process.

**Fix.** `SpeculationHeapGuard` samples the heap every 10 ms while any speculation runs, and sleeps otherwise. It abandons one during which the heap has grown by 30% of its maximum, to over 60%. That covers warm-ups and read-ahead too, and replaces the watchdog's check.

| Rejected | Why |
| --- | --- |
| A limit on the thread's allocated bytes | A valid call can allocate gigabytes of garbage, and an abandonment costs a failover. |
| The collector's notifications | A loop of large arrays causes hardly a collection before the last. |

**Test.** `SpeculationHeapGuardTest`, whose three cases of an abandonment failed without it. The finder's script then passed 3 of 3 runs, with acknowledgements of up to 2.8 s instead of 11.

**Cost.** Up to 100 wake-ups a second during a speculation. One allocation of most of the heap is still too fast.
