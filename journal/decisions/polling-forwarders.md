# An owner polls its producers' forwarders

**Problem.** A partition's owner [could not see](../bugs/event-time/forwarder-holds-records-back.md) that an HTTP node or a forwarding worker held a producer back.

Only the last option was built. The others were compared by what they get wrong.

| Option | What goes wrong |
| --- | --- |
| Hold the watermark at each active producer's last batch | Every finished producer delays windows, although nothing has failed. |
| A lease: the watermark passes only the forwarder's last heartbeat | It needs no detection time, but delays all windows by the heartbeat interval. |
| Use the coordinators' view of failed nodes | It misses a single cut link and refusals, and takes seconds. An HTTP port may belong to no member. |
| Watch the connection that carries the batches | Any request's timeout closes it, so a close is no outage. A migrated task has no such connection, and a draining node exits just then. |
| The owner polls the forwarder's address | Chosen. A reconnect shows the forwarder's return, an address can be handed over, and only tasks that track producers cause polls. |

The task logs the result as delayed and refused producers, renewed in each block. So no block computes anything new, and a producer's next batch ends the wait, on whichever path it comes.
