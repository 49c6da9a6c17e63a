# One record stopped a sink, and could not be skipped

**Found by** a check of the code against the specifications of outside systems, and by a comparison with public reports.

**Cause.** A list of codes decided what concerns a record. Anything else was retried for ever, with all partitions in one transaction, and `skip` had no effect.

| Input | Fix |
| --- | --- |
| A type's syntax error, or a row security policy | A rejection. The policy has the code of a missing privilege, so the server's routine tells them apart. |
| Any other code that is not known to be transient | The sink narrows it down to its record, and names that. `--allow-loss` does not skip it, since a faulty trigger fails all records alike. |
| An endpoint's 404 or 409 for one record | The status names the record, and its id skips it. |
| Status 204 with a `Content-Length` | Delivered. The JDK's client reports that only in an exception's message. |
| A deferrable primary key | No `ON CONFLICT`, which PostgreSQL refuses for it. |
| A primary key that is `GENERATED ALWAYS` | `OVERRIDING SYSTEM VALUE` |

**Tests.** `SinkLaneTest.namesARecordThatKeepsFailingAndSkipsItOnlyByItsId`, `JdbcSinkIT` and `HttpSinkTest`.

Its longer list caused [a loss](allow-loss-skips-valid-records.md), whose fix also covers the failures that it still retried.
