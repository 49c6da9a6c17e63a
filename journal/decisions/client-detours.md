# Detours for a worker that clients do not reach

**Problem.** `ClientReachability` fenced such a worker. A wrong guess thus cost a failover, a worker for 30 s, and windows that waited up to 84 s. So each false alarm had added an excuse, and each excuse a blind spot:
277 lines, eleven tables and seven durations, four known issues, and four tests marked as expected failures.

**Design.** Make the wrong guess cheap, and then use one sign. Gateways report to which workers they refer running clients. A worker that hears of the same referral twice, and from no client in between, has others advertised for that topic or group.
They forward with one attempt per batch, so the client sees the owner's own answers, and idempotence needs nothing new. The leader only relays. A healthy cluster whose clients ask for no metadata sends no message, where each worker sent one per heartbeat.

| Option | Verdict |
| --- | --- |
| A gateway names itself for any client that refreshes often | It needs no messages, but backpressure causes such refreshes too, and would send all of a producer's load through one worker. |
| One flag per worker, instead of one per topic or group | Every worker leads partitions of the dead-letter topic. A tool that lists all topics would flag a new worker before its first input partition arrives. |
| One detour per client host | It would cover a single client that is cut off. But behind address translation, two workers see different hosts for one client, and each would conclude that it never arrives. |
| Keep the broker's id, and advertise another address | No leader changes, but two ids then share an address, which [KafkaJS confuses](../bugs/clients/kafkajs-concurrent-sends.md). |
| Ignore the detours if most workers have one | A producer whose buffer is full sends nothing to the healthy workers either, so the real fault would then stay. |

These were rejected by reasoning, and not built.

**Measured.** `ebb bench fleet --workers 3 --trucks 4000 --legs 2 --shards 12 --rate 3000`, with the cluster on two CPUs of a busy AMD EPYC VM. From 5 s into the timed phase, nftables cut one worker's Kafka port. One run each, all with correct answers.

| Highest latency of an alert | Quarantine | Detour |
| --- | --- | --- |
| Packets are dropped | 3.0 s | 3.0 s |
| Connections are reset | 1.7 s. A second stall of over 16 s followed, and the run ended without a third of its positions. Its cause was not examined. | 2.1 s |

The detour first took 4.0 s with dropped packets, since the client needed a third lookup to learn of it. Now one referral suffices if the TCP keepalives get no answer, which the worker already tracks for event time.

**Wrong guess.** The first sketch also required 2.2 s of silence, as the quarantine did. Two referrals without a client's bytes in between already imply it where it matters.

**What is left.**

- One client that still reaches the worker prevents or ends a detour, also for the others.
- A lasting fault costs its clients another timeout at each expiry: after 30 s, 60 s more, and so on.
- A tool that polls only the metadata of an idle topic starts detours. A new client of that topic then takes a hop for up to 30 s.
- The simulation has no gateway, so its clients imitate the forwarding. `DetourTest` runs the real one with the Java clients.

**Tests.** `GrayFailureTest`'s cases for the quarantine of such workers became cases for detours, including the four expected failures. Those that asserted that nobody is fenced are covered by `verifyDetour`, which asserts that too.
One of them had passed without its trigger, since it ran for 10 s and the rule needed 20 s.
