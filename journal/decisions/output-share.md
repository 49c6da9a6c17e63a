# A limit on one worker's share of the outputs

**Problem.** The [packing](planner-packing.md) puts a small chain on one worker. All of the fleet's alerts pass that worker, so its failure stalls them all: in three kills of
such a worker among 12, 4 to 30% of the alerts were on time meanwhile.

**State.** Not solved. The second option below is the commit "Try a limit on one worker's share of a chain's outputs", which the next one removes.

| Option | Result |
| --- | --- |
| The packer stops filling a worker at 55% of a chain's outputs, and later chains may use both workers' room | Packing a balanced placement moved tasks. The modelled day ended with 4 workers instead of 3, and a cluster bound by its disks took 7 instead of 6. |
| It reserves the excess on a second worker before it packs | The table below. Five of the planner's tests fail: one counts hosts, one forbids further moves at a scale-out, and three get one or two late windows. |

| `ScenarioBenchmark`, eight seeds from 301: core-hours, late windows, moves | No limit | Reserved on a second worker |
| --- | --- | --- |
| The day | 3.12, 2.5, 359 | 3.12, 1.8, 416 |
| The day with costly links | 5.36, 2.5, 835 | 5.56, 2.6, 1,290 |
| The heavy day | 3.77, 3.0, 439 | 3.83, 1.8, 621 |
| Ten steady minutes | 1.87, 0.4, 10 | 1.86, 0.4, 24 |
| No chaining | 1.12, 0.4, 26 | 1.14, 0.6, 20 |

So the limit is cheap, but it makes the placement less stable. It would halve the stalled alerts, and leave the window late and the latest alert as late. It was not run on a real cluster.
What remains is to make a packing with reserved tasks repeat itself exactly.
