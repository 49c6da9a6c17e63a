# Local users, connection floods and group rights

The documents list these limits. None is fixed.

| Limit | What a fix needs |
|---|---|
| Without credentials, any local user reaches the Kafka and internal ports. | The HTTP port's check reads `/proc/net/tcp` for each request. On these ports it would run on the event loop for each connection, also during a failover. It was not tried. |
| 128 unauthenticated connections fill the HTTP port. | The JDK's server cannot close the oldest connection, so the port needs another server. |
| The `consume` right can delete any group. | It can also overwrite any group's offsets, so only rights per group would protect a group. |
