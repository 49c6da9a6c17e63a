# A guide, a reference and internals

**Problem.** docs/ had grown from 239 to 321 KB in one release, because each feature and fix added its rule to the page where its topic was. The page on writing a pipeline had 31 KB, and a reader met the rules for
blocked producers in a join before the first window. Running on several machines was spread over three pages, and the operator's commands for lost coordinators were on the page about Raft. The figures named over 25 commits.

| Option | Result |
| --- | --- |
| Move the pages into three directories | It fixed no page. Most of them held a task, its exceptions and its mechanism. |
| Cut the exceptions | Not done. Each is a promise that a test checks, or a limit that some user will meet. |
| Split each topic by its reader | Chosen. |

| Part | Rule |
| --- | --- |
| Guide | Tasks in the order in which a user meets them, with examples. An exception appears only if most users meet it. |
| Reference | The exact rules and limits that a user can observe. It repeats no option or default that `--help` prints. |
| Internals | Each mechanism, its reason and its stored format. Tuning constants stay in the code, where they cannot become stale. |

The table of planted bugs went too, since each patch starts with its description. Figures that were not measured again are in [one entry](earlier-figures.md).
