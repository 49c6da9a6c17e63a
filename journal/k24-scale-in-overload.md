# K24: a scale-in overloaded the rest

**Found in** [a benchmark on VMs](planner-packing.md#open).

**Cause.** The model cannot predict what appears only at a higher load, such as stolen time. It learned that slowly, and forgot it once the workers were back.
In the synthetic cluster, it repeated the overload every 100 s. It also released workers between regular bursts.

**Fix.** `ScaleInGuard` undoes a scale-in on measured saturation, without asking the model, and keeps a lower bound on the count.

**Related.** A swap released the new, empty worker instead of the slow one, and one task without an owner stopped all decisions.

**Tests.** `ScaleInTest`, and in `MeasuredWorkTest`, `keepsOneCountForRegularBursts` and `addsWorkersWhileOneTaskHasNoOwner`. None of these was repeated on a real cluster.

**Cost.** An unrelated saturation soon after a scale-in keeps half of its workers for five minutes.
