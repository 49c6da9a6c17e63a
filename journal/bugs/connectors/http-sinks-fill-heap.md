# HTTP sinks exhausted the heap on a backlog

**Found by** an independent test of the connectors. Two sinks on 640 partitions ended three workers in a minute.

**Cause.** Each lane divided 8 MiB among its partitions, but such a sink has a lane per partition.

**Fix.** The 8 MiB are divided among all of a sink's partitions on the worker.

**Test.** `SinkLaneTest.boundsTheBytesThatItReadsAtOnce`.
