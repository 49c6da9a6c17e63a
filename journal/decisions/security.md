# Authenticating every port

## Problem

Nothing was authenticated, on five kinds of port: the node protocol, Ratis, the local provisioner, Kafka and HTTP.
Workers have one core, so the design may cost nothing per message unless TLS is on.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Ratis | Its four calls travel over the node protocol, and its port is gone. | Its Netty transport (3.2.1) has no TLS or hook for a handshake, and `NettyRpcProxy` passes a peer's exception bytes to an unfiltered `ObjectInputStream`. Its gRPC transport has TLS, but would make certificates mandatory, and its appender bypasses the calls that `GuardedTransport` checks. |
| The local provisioner | A protocol on the supervisor's internal port. | A token for its HTTP server, which needed a second way to pass a secret. |
| Between nodes | A shared secret, proved by HMAC and bound to the TLS session by its exporter. | Mutual TLS alone, which forces encryption on everyone who wants authentication. |
| Browsers | HTTP Basic with the token, and `Origin` and `Sec-Fetch-Site` checks. | A token in a URL ends up in the history. Cookies need sessions that all nodes share. |
| Certificates | The JDK's `keytool`, run once. | Bouncy Castle, a large dependency for one call. |
| Tokens on nodes | Stored as they are. | Hashes gain little: the same directory has the node secret, which grants everything. |
| Rights | A fourth, `monitor`. | With three, a metrics scraper could accept a data loss. |

None of the rejected options was built or measured.

## Found by reading the libraries

- Kafka's `FetchRequest.getErrorResponse` sets only a top-level error from version 13, which the Java consumer treats
  as a session error and retries. A denied fetch gets an error for each partition instead.
- Kafka parses SCRAM messages with a regular expression that recurses for each character, and a `StackOverflowError`
  halts a node. Messages are limited to 512 bytes before they are parsed.

## Wrong guesses

Kafka's `ScramSaslServer` passed every test with the Java client, and refused kcat with librdkafka 2.0.2, which repeats
its nonce in the final message. `ScramExchange` uses Kafka's messages and formulas, and accepts that one variant.

The first `Host` check refused a request without that header, and an existing test failed. Browsers always send it,
and HTTP/1.0 health checks do not, so the check changed and the test stayed.

## Measurements

The figures are in [another entry](earlier-figures.md#tls). The load average was 35 to 90 on 32 CPUs. The runs
without TLS differ by a factor of 1.7 among themselves, and alert p99 ranged from 463 to 3,490 ms with TLS and from
847 to 22,331 ms without. So they show that TLS gives exact results, but do not resolve its cost. Authentication
without TLS was not timed by itself. A campaign of 8 faults passed with credentials and the new Raft transport.
