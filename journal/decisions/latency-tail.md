# The latency tail of a busy one-core worker

## Problem

Windows are late once a worker passes a load of about 0.7. A temporary patch logged each tick, request, round and commit, and async-profiler's samples were
divided by whether the worker had finished its wave at the next tick. In the ticks that overran, the JIT compilers had a fifth of the JVM's CPU time.

## Choice

The optimizing compiler runs under `SCHED_IDLE`, and returns to its former share when it starves.
