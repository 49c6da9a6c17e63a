# Times and dates were misread without an error

**Found by** an independent test of reported incidents. `1782907200000`, like Debezium's `ts_ms`, became an `Instant` in the year 58468. The JDBC sink stored `04.03.2026` as April 3 in a database whose `datestyle` puts the day first.

**Cause.** Jackson's defaults, and a driver that overrides the database's `DateStyle` when it connects.

| Other forms | Was read as |
| --- | --- |
| Seconds for a `Date`, `Calendar` or `Timestamp` | January 1970 |
| `20260701` for a `LocalDate` | Days since 1970 |
| `2026-02-30` for a `Date`, and `31.02.2026` with a pattern | A neighboring day |
| `2026-06-30T22:00:00Z` for a `LocalDate` | June 30, although it is a midnight of July 1 |
| `1500` for a `Duration`, and `1` for a `DayOfWeek` | Seconds, and Tuesday |
| `1701010101` for a PostgreSQL `date` | The year 170101 |

**Fix.** `TimeReader` stands before Jackson's readers, and `EpochNumbers` serves it and the JDBC sink. A number's size gives its unit if that puts it 10 to 230 years from 1970. Any other needs `@NumericTime`.
The sink sets the order of the role or the database in each transaction, as it did the zone.

| Rejected | Reason |
| --- | --- |
| Milliseconds for all numbers | It misreads the pipelines that send seconds today. |
| Thresholds that give every number a unit | The common end of time, 253402300799, would be a day of 1978 in milliseconds. The gap before 1980 keeps such numbers out. |
| A declared unit for every number | Nearly all numbers are recent times, which are not ambiguous. |

**Cost.** Numbers for times from 1960 to 1979, and for durations, need the annotation now.

**Test.** `TimeReaderTest`, and `JdbcSinkIT`.

**Limit.** Milliseconds of the first 84 days of 1970 look like seconds, and ten digits such as `2026070112` look like a time in 2034. Both need a declaration.
