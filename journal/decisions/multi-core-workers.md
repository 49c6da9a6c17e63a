# Workers with several cores

## Problem

A worker ran all its tasks on one loop. Given four cores, it did under 20% more than on one (table below). The
target is 3.2 times as much, without an option.

## Options

Only the third was built.

1. **One member per core, in one process.** It would scale best, since nothing is shared. But each member needs
   a node id and two ports. The provisioner releases machines and not members, a drain would have to take all
   of them, and a log with two copies could have both on one machine. `workers` would count cores.
2. **One loop per core behind one member.** Routes, Kafka leaders and logs all name a member, so each would
   need a second level.
3. **One loop, which forks for each time slice.** The threads execute records, and the loop waits for them. No
   protocol changes, a worker is still a machine, and the simulation runs the same code with the threads in
   sequence. The price is that everything else stays serial.

## What the threads share

- **User code: nothing.** Scratch buffers in a function's fields are common, and a race there would give wrong
  answers only on large machines. So each core defines the pipeline with its own class loader. That binds a task
  to a core, and `CoreBalancer` is needed. A move rebuilds the task's executor between two blocks, as a migration does.
- **The state cache.** A share per core would make such a move a copy. So the cache stays whole: allocating a
  page takes a lock, and eviction and remote reads wait for the end of the slice.
- A test found that one sweep per slice does not make up for a sweep per allocated page. The deferred sweeps are
  now counted.

## Results

`bin/ebb bench fleet --workers 1 --shards 24 --trucks 100000 --legs 2 --memory 1g`, offered more than it can take,
on one AMD EPYC VM with 8 CPUs. The worker was repinned with `taskset`, and got its core count from
`-XX:ActiveProcessorCount`. The two other log replicas and the generator had four other CPUs. Single runs, in
sequence, with every answer correct; this VM's speed varied by 20% between runs.

The rates are all positions divided by the whole run, so they include the JVM's warm-up.

| CPUs | Cores for tasks | Light, positions/s | Heavy, positions/s |
| --- | --- | --- | --- |
| 1 | 1 | 238,000 | 10,400 |
| 4 | 1 | 271,000 | 12,200 |
| 4 | 4 | 555,000 | 35,700 |

The heavy profile gains 3.4 times. The light one gains 2.3 times, or 2.1 once warm, and misses the target.
The loop's thread was 85% busy and the other
three 40% each, so the serial part is about 45% of the time. It was not profiled. The first suspect is the gateway,
which decompresses and splits every batch on the loop in order to validate it.

Nodes with an even id have two cores in the simulation. A fault campaign of real processes with 8 cores each
(`--seed 2 --faults 10`) passed.

## A later measurement

Commit `0323b1e` ran the same command on a VM with 32 CPUs, all four cases side by side. It added `--warm-up 50s
--rate-points 0:LOW,1:HIGH,20:HIGH`. A rate is the timed events divided by the time until the last alert. Other guests
disturbed the first run.

| Case | `LOW`, `HIGH` | Positions/s, three runs |
| --- | --- | --- |
| Light, 1 core | 150000, 700000 | 269,000; 387,000; 409,000 |
| Light, 4 cores | 400000, 1600000 | 644,000; 912,000; 934,000 |
| Heavy, 1 core | 6000, 30000 | 12,100; 13,100; 13,200 |
| Heavy, 4 cores | 24000, 120000 | 35,800; 43,900; 45,000 |
