# Private by default

## Problem

A review found three leaks, and showed the last two on real processes. Without credentials, any local user could use topics, read state and
join the internal port. A user with `consume` moved another user's committed offset from 3 to 9. `ebb local` copied the parameters of a
private `--config` file into each node's command line.

## Local users

| Option | Result |
|---|---|
| A generated node secret in the object store | Not built. It covers only the internal port, and a node could not start while the store is down. |
| Generated client credentials | Not built. Every `kcat` and `curl` command of the README would need options. |
| The peer's user from `/proc/net/tcp`, as deploys had | 27 to 28 ms a lookup, which would block the worker's loop for each connection. |
| The peer's user from `sock_diag` | 10 to 31 µs a lookup, and 121 ms to link the functions in a new JVM. Chosen. |

The times are the means of three rounds of 20 and 1,000 lookups, on a busy 32-CPU virtual machine.

One check, `NodeCredentials.permitsPeer`, now guards all three ports. A node also checks the server that it connects to, since another user
can take a stopped node's port. A kernel can be built without `sock_diag`, and no node could then reach another, so `/proc` remains for that case.

Two answers of the kernel would admit a stranger. A closed socket is reported as root's, so the socket must have an inode. Without a matching
connection the kernel describes a listener on that port, so the remote port must match. `LocalPeersTest` has both.

## Groups

Kafka needs an ACL for each group, which would refuse every existing consumer after the upgrade. Here a group belongs to its first user, so
only groups that several users share need a grant. An administrator does not become the owner of a group that exists, or resetting its offsets
after the upgrade would lock its application out. Reading offsets stays open, for lag monitors. A user can still take a name that nobody has
used yet; an administrator then deletes that group.

## Parameters

The supervisor writes the shared options to a file with mode 600. Passing `--config` to the nodes would have needed no new code, but they
would then read the options of all commands at each start, and see later edits of the file.
