# The status named a wait for a partition that was current

- **Found by** an independent test of the pipeline API.
- **Symptom.** With a `maxDisorder` of 10 minutes on one of two inputs, the status always said that windows wait for a partition that is 600 s behind.
- **Cause.** It compared the watermarks of all inputs, also of those that share no window.
- **Fix.** A task reports its `maxDisorder` and the stages that read its watermark. For each such stage, `ProgressSummary` takes the partition with the earliest watermark, and compares event times.
- **Test.** `ProgressSummaryTest`, whose four tests fail with the earlier comparison restored. On three workers, a lag of 120 s was shown as 720 s, and is now shown as 120 s.
- **Cost.** A few bytes in each such task's report.
