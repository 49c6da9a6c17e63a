# Timed-out calls of `mapAsync` kept their threads

**Found by** a check of the code's assumptions against the JDK's documentation. With a capacity of 20 and a service that hung, 1,650 calls ran at once.

**Cause.** An interrupt does not end a platform thread's socket read, and the timeout gave the call's capacity to the next record at once.

**Fix.** The function runs on a virtual thread, where the interrupt closes the socket. A function that ignores the interrupt takes capacity until it returns. The second rule alone would have
stalled the stage for as long as the service hangs. Cancellations stay on platform threads, since functions that compute can occupy all carriers.

**Cost.** Functions that compute, or block in native code, run on at most as many threads as the machine has cores.

**Tests.** `CallCapacityTest`, and `NettyEventLoopTest.endsASocketReadOfInterruptibleWorkAtAnInterrupt`.
