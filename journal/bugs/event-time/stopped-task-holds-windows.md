# A stopped task holds all windows while input continues

**Judgment: the wait is right.** The task's senders fill their outboxes, and stop answering their producers. Those producers then hold records for *all* keys, so any window that closed
would make them late. No rule for watermarks can avoid that.

Without further input, the other tasks' windows do close (`WatermarkExchangeTest.closesWindowsOfOtherTasksWhileOneIsStopped`). So the remedy is to keep accepting the stopped task's inputs.
