# Stalls after the worker with all later chains fails

[Failover runs](../../decisions/failover-time.md) on several machines had alerts 24 s late, and an outbox throttled for 38 s.

One attempt on one machine did not reproduce it. During `ebb bench fleet --trucks 20000 --legs 2 --workers 3 --rate 150000`, the worker with 19 of the
30 tasks was killed, and restarted by its supervisor. All answers were correct, and the failure delayed alerts by at most 1.4 s.

The workers were under 40% busy and had little state, so the attempt does not exclude a stall on saturated workers. The cause is unknown, and no test shows it.

## Second attempt

Three workers and the generator shared three CPUs of a busy host, with 20,000 trucks. Each row is one run, and all answers were correct.
The last three used a build that logged each task's flow control.

| Positions/s | Fault | Later tasks on that worker | Source tasks that throttled | Latest alert |
| --- | --- | --- | --- | --- |
| 200,000 | `SIGKILL`, of the leader | 18 of 18 | Not recorded | 4.6 s; alerts were over 2 s late for about 25 s |
| 200,000 | `SIGSTOP` | 36 of 36 | 22 of 24, for 20 s | 4.1 s |
| 320,000 | `SIGSTOP` | 23 of 36 | 1 of 24 | 21 s, but 18 s before the fault |
| 320,000 | `SIGSTOP`, with throttling removed | 24 of 36 | None | 21 s, before the fault |

**The throttled outbox is reproduced.** It begins in the second in which the later tasks recover. `Backlog` divides all that has accumulated during the outage by the
rate of the first half second after it, and takes over 3 s for an overload. The state lasts for 20 s, and each further refusal extends it, which would explain 38 s.

**It did not cause a stall here.** The cluster's p99 was under 100 ms again 4 s after the throttling began. It blocks a task only while a target refuses slices.
The runs at the higher rate were overloaded before the fault, so they decide nothing.

Nothing was changed: a longer wait before throttling [has already failed](../../decisions/failover-time.md#what-is-left), and no run here could show that a change helps.
The next attempt needs a CPU for each worker and for the generator, and later chains that nearly saturate the survivors.
