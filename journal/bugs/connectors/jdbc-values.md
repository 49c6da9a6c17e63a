# The JDBC sink misread bytes, times and keys

**Found by** an independent trial of production use. A `byte[]` was stored as its Base64 text, and a `ZonedDateTime` was rejected. From a comparison with public reports about other products came two more: a time without an offset took the worker's zone, and a tombstone with the key `{"sku":"A-1"}` deleted nothing.

**Cause.** `json_to_record` knows neither of Ebb's forms. The driver always sends the JVM's zone at its login. A key of one column was always text.

**Fix.** `TextConversions` rewrites those strings, also in arrays, domains and composite types. Each transaction sets the configured zone. An object that names the key's column is read as one.

**Test.** `JdbcSinkIT`.

**Limit.** `RESET timezone` returns to the driver's value, and an ordinary user cannot read the server's, so `log_timezone` stands in for it. For keys that are JSON texts, see [the later fix](jdbc-json-text-keys.md).
