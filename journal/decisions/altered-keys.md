# Finding the state of a key that JSON has altered

## Problem

The rewrite of an earlier release's keys cannot know the real key, only what Jackson reads from its JSON. Generated keys [missed](../bugs/deploys/upgrade-hid-altered-keys.md) such differences.

| Option | Result |
| --- | --- |
| More samples, and no automatic deploy without one | No sample satisfies a validating constructor, so harmless keys would block. Samples still prove nothing. |
| Always store a key as what its JSON gives | It needs no reads, but new keys that JSON merges would share state for ever, and `getKeys` would return altered names. |
| Use the altered key if it has entries, as for release 0.1.0 | The result would depend on when entries expire. That form therefore has no expiring tables and no timer pages. It would also merge new keys. |
| **Record the converted keys, and use the altered key if it is recorded** | Chosen. The set never changes, so neither does a key's encoding. |

## The feature level

The lookup changes what a block computes, so it needs level 5. But a cluster from before the levels started at level 4, and its automatic deploy comes seconds later.
Waiting for an operator's raise would have left every such cluster in the legacy form. Raising each cluster that has the legacy form would have ended the rollback of one that 0.4.0 had left there.

So a cluster without a level takes that of the first node that joins with one. That is 4 if release 0.4.0 has ever run it. The earlier releases have no rollback to lose.
