# Waiting producers filled the memory outside the heap

**Found by** a test of the limits, with thousands of light clients on real processes.

**Symptom.** With 13,000 producers of 100 kB requests, a worker's resident size rose from 1.5 to 2.1 GB, and to 3.0 GB when their process was killed. 3,000 producers of 900 kB requests gave 2.8 GB. The budget for requests is 64 MiB.

**Cause.** The budget covered requests, but not the connections' input buffers:

- A read took up to 64 KiB before the request had a reservation.
- A buffer kept the capacity of a large request as long as it held a byte of the next one.
- Netty reads a socket that the client has closed to its end, although reads are suspended. Each buffer was released only after the whole poll.

**Fix.** While requests wait for memory, a read ends after the 16 KiB that a reservation needs. Spare capacity is trimmed after each poll.
A connection that receives over 96 KiB while it is suspended closes at once, unless it may have requests with `acks=0`. The same runs then reached 1.4 and 1.3 GB, most of which is the heap.

**Failed.** Trimming after each read copied a closed socket's remainder once per 64 KiB, and the worker was fenced.

**Left.** A waiting connection holds 16 KiB, so the most producers that a worker accepts hold a calculated 390 MiB. One that closes with `acks=0` holds what its socket held, since no client resends that.

**Test.** `ResourceLimitsTest.retainsNoBufferOfALargeRequestForTheStartOfTheNext`. The other two parts were measured only on real processes.
