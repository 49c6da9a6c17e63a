# The right `monitor` showed the keys of slow and stopped calls

**Found by** an independent test of the coordinators. A user who got 403 for `/state` read a key in `/status`, `/overview` and `/history`.

**Cause.** Workers describe a call in text, with its key. Only the hot keys were a field that the leader could omit.

**Fix.** `CallDescriptions` removes keys, and the messages of thrown errors, from the waits of a user without `consume`, and from the history for everybody.
A field for the key was rejected: the text is in the metadata and in 35 days of history of earlier releases, and their workers send it during an upgrade.

**Cost.** The history names a stopped task's stage and reason, but not its key.

**Tests.** `CallDescriptionsTest`, and `FaultyCodeTest`, which reads both forms of the status.
