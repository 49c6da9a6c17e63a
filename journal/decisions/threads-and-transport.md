# Threads and transport

## The problem

A node has one core. Its log replica must answer while user code runs, the planner needs to know how busy
the worker is, and at design time an acknowledged message cost about 280 µs of machine CPU on small VMs. None of
the choices below was benchmarked against its alternative; they are reasoned.

## One port, several loops

A node has up to three event loops: replica, worker and coordinator. The options were a port per loop, one I/O
thread that hands messages to the loops, or one port whose connections move to the loop that serves them.
A port per loop multiplies the addresses in every descriptor and firewall rule. An I/O thread adds two context
switches to every message, on a machine with one core. So a connection names its protocol in its first frame
and is then registered with that protocol's loop.

The client waits for the server's answer to that frame before it sends. That costs one round trip per
connection, and in return no half-read frame has to cross from one thread to the other.

## Copies

A sent payload is copied into the thread's encoder and from there into a pooled direct buffer. A received one is
copied once, from Netty's read buffer into the frame's own array. Netty's length-field decoder would first
accumulate the frame, which is one more copy. The frame cannot be pooled, since decoded `Bytes` are views of it.

## Busy time

Thread CPU time misses the time that the loop is runnable but waits for the core, which is exactly what
happens when the kernel's network work or the replica loop takes it. Timing only our own actions misses
Netty's reads and writes. The loop therefore counts all wall time outside the epoll call.

## Time slices

Netty drains its task queue before it polls again, so an action that resubmits itself delays I/O. A zero-delay
`schedule` goes to a separate queue instead, which runs after the next poll and keeps that poll from blocking.

## Background work

`Thread.setPriority` has no effect on Linux by default, so low-priority threads call `nice(10)`. By the
scheduler's weights that is about a tenth of a contended core. Nice 19 would be about 1.5%, and merges could
then fall behind without bound on a saturated worker.

## The admin API

Forwarding HTTP to the leader would need every coordinator's HTTP address, and would hang on a paused one.
Instead an admin server sends the request to all coordinators over the internal port, and only the leader
answers. The supervisor of `ebb local` runs the same server, so its URL survives any one node.

## What failed

`ExtendedOpenOption.DIRECT` draws a javac warning that `-Xlint` does not control, and the build treats
warnings as errors. `LocalDisk` loads the constant by reflection.
