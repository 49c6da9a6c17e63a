# Open bugs from independent tests of deploys, upgrades and the pipeline API

Each was repeated on real processes, with a control that passed. No fix has been tried.

| How it showed | Cause, from reading | Proposed fix |
| --- | --- | --- |
| A stage moved across a `combine`: a total of 333,600 instead of 96,000. | `HandoffSides` compares the sides of handoffs only. | Compare the sides of each `combine` too. |
| `ebb dead-letters --config F replay --all` acted on port 8080. | The nested command does not inherit the options. | Inherit them. |
