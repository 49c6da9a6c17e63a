# librdkafka resumes late after a migration

An independent test of the planner found it. With librdkafka's defaults and 600 records/s, `ebb scale` alternated between two and three workers.
The slowest record took 1.3 s in one run, and 4.2 s in one with the clients' debug logs. Those show three waits:

| Wait | Cause |
| --- | --- |
| 3.6 s, and at most about `reconnect.backoff.max.ms` | A consumer keeps reconnecting to a released worker. A new worker reuses its node id, and the client keeps the backoff although the address changes. |
| 500 ms | `fetch.error.backoff.ms`, after the old owner's redirect |
| Up to 250 ms, for the producer and for the consumer | The client's delay before it requests metadata |

With the [documented settings](../docs/clients.md#consumer-settings), the slowest record of one run took 974 ms.

With the defaults it is not fixed, and `LaunchingProvisionerTest` shows the reuse of an id. Not tried: node ids that are never reused, and an old owner that forwards fetches.
