# The offline search, and what each cost term gains

## Problem

The planner's count needs a reference: the fewest workers that real runs can hold. A fresh cluster per trial
costs minutes of JIT warm-up on one core, and there are 5 placements and several flush intervals for each count.

## Design

One warm cluster and one checked load serve all trials. A planner on the coordinator's class path reads from a file
which strategy to run. An overloaded trial leaves a backlog, so the harness stops the generator's clock until it is
gone. The records are a function of that clock, so the checker needs no change, and a slower clock gives lower rates.

The synthetic pipelines keep a digest per truck at every stage. Their output is then exact however trucks
interleave, even where many trucks share a key.

## What failed

The figures of this section come from runs that were stopped before their answers were checked.

| First version | What happened | Now |
|---|---|---|
| A fixed count used the lowest node ids | Light at 400,000/s needed 6. A planner that released slow workers nearly held it on 4, so the search flattered the planner. | The N fastest of the pool |
| A trial started 2 s after its migrations | At 13 workers it failed with p99 2.3 s, on a load that 6 held later | Up to 8 s to settle |
| Calibrating the rate after a 50 s warm-up | 9 workers failed at 552,000/s, and four minutes later 3 passed a short trial at 480,000/s. The JVMs were probably still compiling. | The reported runs use fixed rates. `calibrate` needs a warm-up of minutes. |
| Waiting for the fastest workers without a timeout | A lost VM left its tasks unplaced, which ended two runs | It leaves the ranking after 20 s |
| No deadline within a search | Where spikes fail every count, it climbs for 4 minutes a count | `--timeout` |

Wrong guess: that spreading every chain evenly is near the best. At 13 workers, `fan-out` at 80,000/s had p99 of 405 ms
with `staged` at best, and 1,610 ms with `balanced`.
`rekey` had a median of 226 to 364 ms with `staged`, and 389 to 988 ms
with the spread placements. `aligned` won on `fan-out` at 8 workers, and on the fleet without chaining.

What decides most trials is not the count. On `fan-out` with 8 workers at 60% load, p99 was 160 to 255 ms in most 5 s
windows, and 555 to 699 ms in one about every 30 s. Checkpoints are the suspect; that was not traced. During most of
the runs the VM network had over 256 nodes, which can also delay packets.

## What each cost term gains

`fan-out` at 54,000 positions/s with `work=1300`, commit `d4ac0af`, one pool of 16 one-core VMs, every run from 12 evenly
loaded workers. All answers were correct. Each cell has the workers, p99 in ms, and the migrations, all of the last minute.

| Model | First run | Second run |
|---|---|---|
| Complete | 7, 309, 2 | 7, 252, 6 |
| Without messages | 9, 333, 36 | 7, 209, 0 |
| Without the cost per task | 7, 513, 0 | 7, 185, 0 |
| Without remote handoffs | 7, 288, 0 | 8, 778, 16 |
| Without bytes | 8, 427, 1 | 7, 327, 2 |
| Without local handoffs | 7, 237, 1 | not run |
| Without the base load | 7, 600, 0 | not run |

On this pool no term has a gain that exceeds the difference between two runs. The fit probably moves an omitted term's
load into the others. The message term has more evidence, with one run each on the pools of
[the main comparison](../../benchmarks/planner.md):

| Workload | Complete, three runs | Without messages |
|---|---|---|
| Fleet, heavy | 12 or 13 workers, p99 146 to 179 ms | 15, the maximum; 683 ms |
| `fan-out` | 7; 203 to 545 ms | 9; 307 ms |
| `rekey` | 10 to 12; 774 to 1,972 ms | 15, the maximum; 3,029 ms |

So the runs without it used 2 to 5 more workers there.

## Baselines

`ds2` and `clasp` chose too few workers in all five complete runs. `ds2` counts only execution. `clasp` packs to
saturation and learns only there. Its priors were scaled down to Ebb's cheaper records by judgement, not tuned, and its runs
lasted at most 150 s. `cpu-threshold` chose 2 to 4 more than the offline best, and still missed the limit with its even placement.

## The first comparison

Each cell is one run: the workers, and p99 in milliseconds over the last 60 s. Bold runs hold.

| Workload, positions/s | Offline best | Ebb's planner, from 1.3, 0.8 and 1.15 times the best | `cpu-threshold` | `ds2` | `clasp` |
| --- | --- | --- | --- | --- | --- |
| Fleet, heavy, 70,000 | **11 (299)**, `staged`, 30 ms | **13 (179)**, **13 (178)**, **12 (146)** | 15 (13,935) | ended by a 20 s stall | 8 (69,695) |
| `fan-out`, `work=1300`, 54,000 | **8 (276)**, `aligned`, 30 ms | 7 (545), 7 (516), **7 (203)** | 10 (447) | 6 (2,087) | 10, then 6 (32,927) |
| `rekey`, `work=6000`, 50,000 | **12 (295)**, `staged`, 18 ms | 12 (864), 10 (1,972), 12 (774) | 14 (4,699) | 9 (20,143) | 7 (14,767) |
| Fleet, `--no-chaining`, 260,000 | **10 (284)**, `aligned`, 20 ms | 6 (332), 10 (22,111), 7 (561) | not run | not run | not run |
| Fleet, light, 900,000 | none up to 10 | 9 (602), 9 (1,115), 14 (1,625) | not run | not run | not run |

Every answer of every run was correct. At half the rate, the offline best was 6 for the heavy profile, 5 for
`fan-out` and 8 for `rekey`.

- **Setup.** Commit `d4ac0af`, which precedes later changes to the planner. Each workload had its own pool of 14 to 16
  VMs with one core and 4 GiB, whose speeds differ by up to 2x, behind a user-space tunnel. The coordinator, the
  generator and MinIO shared a 4-core VM; for the last two rows, MinIO had that to itself, and the others an 8-core VM.
  There were 40,000 trucks, with 4 legs for the fleet, and `rekey` and `--no-chaining` had 32 shards.
- **Search.** It tried two flush intervals for each workload, with `staged`, `balanced`, `aligned` and `ebb`. The last
  two rows left out `ebb`, and ran the planner first, from 8, 5 and 7 workers (light) and from 9, 6 and 8.
- **The offline best is an upper bound, and noisy.** A stall of 0.6 s fails a minute, and most trials near the best
  count failed that way, not by saturation. The planner held `fan-out` on 7 workers, where the search failed eight
  times. The light profile passed 6 s trials on 5 workers of the same pool, in an earlier run.

## The planner of release 0.1.0

The goal is at most 1.10 times the offline best, rounded up, with p99 under 300 ms. **Of 15 runs, 11 met the count, and
6 met both.** Every answer of every run was correct.

Each cell is one run: the workers, and p99 in milliseconds over the last 60 s. Bold runs meet both goals.

| Workload, positions/s | Commit | Offline best | Ebb's planner, from 1.3, 0.8 and 1.15 times the best |
| --- | --- | --- | --- |
| Fleet, light, 900,000 | `57ac6de` | 10 (226), `ebb`, 35 ms | **8 (219)**, 11 (386), **9 (194)** |
| Fleet, heavy, 60,000 | `57ac6de` | 8 (227), `staged`, 55 ms | 12 (175), **9 (212)**, 11 (204) |
| Fleet, heavy, 60,000 | `c8661fa` | 8 (263), `ebb`, 55 ms | **8 (269)**, 10 (3,025), 9 (573) |
| `fan-out`, `work=1300`, 80,000 | `57ac6de` | 9 (271), `ebb`, 65 ms | **10 (289)**, 10 (316), **10 (275)** |
| `rekey`, `work=6000`, 62,000 | `c8661fa` | 9 (282), `ebb`, 12 ms | 11 (269), 10 (918), 10 (317) |

At 55% of the rate, the offline best was 6 for the light profile and 5 for the heavy one. With `--no-chaining`, no search
finished: at 420,000/s, no count up to 13 held.

- **Setup.** Each workload had its own pool of 14 or 15 VMs with one core and 4 GiB, whose speeds differ by up to 2x,
  behind a user-space tunnel. `rekey` had 14 workers pinned to the cores of two VMs, and 32 shards. The coordinator, the
  generator and MinIO shared a further VM. There were 40,000 trucks, with 4 legs for the fleet.
- **Search.** It tried two flush intervals for each workload, with `staged`, `balanced`, `aligned` and `ebb`.
- **The offline best is an upper bound, and noisy.** A stall of 0.6 s fails a minute, and most trials near the best
  count failed that way, not by saturation.
