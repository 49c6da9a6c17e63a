# The right `monitor` showed a rejected record's value

**Found by** an independent test of the connectors. PostgreSQL's message quotes a value that it cannot convert.

**Cause.** The status had the target's reason for every user, and so did the worker's log and the route of the leases.

**Fix.** The leader cuts the reason off, except for a user with `consume` and for the sink's own command. Masking the record's values would miss those that a trigger or a plugin transforms.

**Test.** `ConnectorSupervisorTest`.
