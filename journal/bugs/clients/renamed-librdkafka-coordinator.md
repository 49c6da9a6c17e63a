# A librdkafka member with another software name stalled after a restart

**Found by** an independent test of [the fix for a coordinator's new address](librdkafka-coordinator-address.md): 4 of 8 members with their own `client.software.name` read nothing after a restart of `ebb local`.

**Cause.** That fix recognized librdkafka by its default names.

**Fix.** It applies to every client that sends a name, except the Java client.

**Test.** `CoordinatorLookupTest`, whose renamed client failed before.

**Cost.** Other such clients can get one retriable error per connection and coordinator.
