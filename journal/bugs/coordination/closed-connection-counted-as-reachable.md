# A closed connection counted as a working path

**Found by** an independent test of the [probes of the clients' path](load-fenced-healthy-workers.md), which had caused it. No release has it.

**Symptom.** A firewall rejected one worker's Kafka port with resets, or a proxy in front of it was killed or paused. A third to a half of the keys had no output, and the worker was not quarantined. Version 0.4.0 took 3 s.

**Cause.** A closed socket has no unanswered probe, so the worker reported that clients reach it. A paused proxy's kernel answers the probes.

**Fix.** The worker's report now says that its last connection is closed. The leader then suspects it if the steady input of its partitions ceased at that time, and other input continued for 2.2 s. A client must still start to refresh its metadata.
A load that ends leaves no other input, and a worker that is drained has no partition, so neither is suspected.
Answered probes now only delay that verdict, until the signs have lasted for 20 s without a move or backpressure.

**Rejected.** A reset is no proof by itself: a client that ends with an unread response sends one, and a killed proxy may send none.

**Cost.** `ClientActivity` has one more field, from feature level 5. A proxy that hangs is detected after 20 s instead of 4 s. Clients that for 20 s time out at one worker only, on a working path, look the same and have it quarantined.

**Left.** A worker with a closed connection or a hanging proxy is not suspected if it has only output partitions, or all of the input.

**Tests.** `GrayFailureTest.quarantinesAWorkerWhoseClientConnectionsAreRefused`, `quarantinesAWorkerBehindAProxyThatAnswersOnlyProbes` and `keepsAWorkerWhoseClientsDisconnectAtTheEndOfTheLoad`.
