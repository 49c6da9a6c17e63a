# An idle input let a later stage pass a window that was still open

**Found by** an independent test of the operators, without a fault. One ordered producer paused for longer than the idle timeout. A temporal join of events with the total of their own window then gave
740 of 4,520 the previous window's. An interval join of two windows lost 120 of 380 results, and a left join of two topics' counts gave null for 20 of 60.

**Cause.** A stage whose inputs were idle reported itself as idle, although it held open windows, pending records or timers. The next stage skipped it, or took the latest of its inputs.

**Fix.** No stage passes an input that comes from a stage which delays outputs. So that an idle topic still holds no other, that stage [follows the other topics](../../decisions/following-idle-stages.md).

**Test.** `StageSequenceTest` runs eight shapes of stages in sequence with random pauses. The results with an idle timeout of 1 s must equal those with one of an hour. By the earlier rules, each shape differs.

**Cost.** A current topic that resumes with a backlog is [late for the windows that were open](periodic-feed-late-at-own-window.md#what-is-left). The tasks of such a window also receive those topics' watermarks. Not timed.
