# Stalls after the worker with all later chains fails

[Failover runs](failover-time.md) on several machines had alerts 24 s late, and an outbox throttled for 38 s.

One attempt on one machine did not reproduce it. During `ebb bench fleet --trucks 20000 --legs 2 --workers 3 --rate 150000`, the worker with 19 of the
30 tasks was killed, and restarted by its supervisor. All answers were correct, and the failure delayed alerts by at most 1.4 s.

The workers were under 40% busy and had little state, so the attempt does not exclude a stall on saturated workers. The cause is unknown, and no test shows it.
