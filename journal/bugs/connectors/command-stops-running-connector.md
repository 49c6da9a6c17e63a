# A command stopped a running connector, or never ended

**Found by** independent tests of the connectors and of a production setup.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 10 of 18 commands with `--detach` stopped all partitions for one rejected record. | The command stopped the connector at any failure, also after its start. | It stops only one that is not prepared. | `ConnectorFollowerTest` |
| A repeated command during a broker's outage stopped the source for good. | Any failure of a preparation or a load was `failed`. | An outage is `retrying` if the connector has reached that system before, and so is any failure of a prepared one. | `SinkPreparationTest`, `LoadedSettingsTest` |
| A detached source with one more bootstrap server never returned. | Its name differs, and its conflict with the first connector was retried. | It is refused. An attached one still waits to take over. | none |

**A failed first attempt** looked for the outage among a source's causes, which the wrapper around plugins had already reduced to a text. Only the rerun on real processes showed that.

**Cost.** The command of a sink that has run before waits, and prints the error, if its new address is wrong.

## Two further outages

Another independent test stopped the broker together with its host name. Kafka's clients then throw a `ConfigException` without a cause, which was no outage, and the repeated commands stopped a source and a sink.
By reading, a failed download of a plugin did the same. Both are now `retrying` (`LoadedSettingsTest`).
