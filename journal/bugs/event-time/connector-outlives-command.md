# A window closed after a source's command was killed

**Found by** `EventTimeIT`, in about one of three runs: it killed `ebb connect source`, sent a record to the other input, and expected a window to stay open.

**Cause.** The workers still ran the connector. The server notices a kill only while it holds the command's attachment, and between its start and its first attachment a command
renewed its lease and bound the answer's JSON, in a cold JVM. A kill in that gap left the connector to its lease of 5 s: in 6 of 7 kills right after the start, against 0 of 7 two seconds
later, which took 21 to 42 ms. The source's confirmations were true, so no record could be late. The status then named the stopped source, as it does whether or not a window is open.

**Fix.** The command renews before it starts the connector, so the attachment follows at once. The server also looks for a disconnect after its own call to the leader (`ConnectorRoutesTest`). The command holds a second sequence of attachments on another connection, which covers the gaps of the first (`ConnectorFollowerTest`). Releasing whenever
the connection closes would be simpler, but a proxy may close it after each request. The test assumed a synchronous stop, and now waits for the stop before it sends.

**Left.** A command that is paused until both attachments have ended, and then killed, still leaves the connector to its lease: 4 of 4 rounds. No record was late.
