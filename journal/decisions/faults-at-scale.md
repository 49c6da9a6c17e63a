# Faults on 133 workers

## Questions for the VMs

One machine cannot run 133 workers under load, and a cluster of up to 121 has a grid of two dimensions, not three. So these need 133 one-core VMs.

1. Is a run with power losses, partitions, pauses and an outage of the store exact, does it fence only the nodes that had a fault, and does it need no operator?
2. Why did 133 workers have twice the p99 of 100 at one rate? Counts just above and below 121 separate the grid from the machines.
3. Do the fixes hold on the same machines?

A full day on 36 workers, with no other cluster beside it, separates the hosts' noise from [the last changes to the planner](the-day-on-time.md).
