# The worker of a coordinator's node is a child process

## Problem

A record that exhausts the heap or never returns ends up to two JVMs. Where coordinators are also workers, as by default, that ended the quorum in two of three trials,
and it failed [campaign 950103](../bugs/tasks/k12-failures-that-end-nodes.md).

## Options

Only the last was built.

| Option | Why, or why not |
| --- | --- |
| Stop the thread, by instrumented loops or JVMTI | An `OutOfMemoryError` can still strike a Raft thread. |
| Give the second attempt to a node without a coordinator | The first attempt remains, and three nodes have no such node. |
| The coordinator as the child | Docker and systemd end all processes with the main one. |
| **The worker as the child** | The main process runs no user code. It keeps the HTTP port, so `ebb skip` and `/health` work while the worker restarts. |

## Details

| Question | Chosen | Rejected |
| --- | --- | --- |
| The worker's internal port | A free one, which the parent chooses once, or `--worker-port` | The next port: nodes on one machine often have consecutive ones. One port for both: the protocol is named inside TLS, so the parent cannot pass the socket on, and a proxy would copy every byte. |
| No orphan | `PR_SET_PDEATHSIG` | The end of a pipe, as in `ebb local`: a paused or thrashing JVM does not read it. |
| The child's options | A pipe, with the configuration file already expanded | A file needs free disk space, and a command line shows parameters to all users. |
| The child's exit with a configuration error | Ends the node only at the first start | Always: an outage of the object store would then end a coordinator. |
| `pid` in the status | The parent, which signals go to. `worker_pid` is new. | |

SIGSTOP cannot be forwarded, so the fault tests and the benchmark now pause a node's children too. The training run for the AOT cache has separate workers and coordinators, since it needs all in one JVM.

## Cost

Not measured.
