# Windows wait for one idle timeout after the upgrade from 0.1.0

**Found by** an independent test of upgrades: 30 s after the upgrade, only 28 of 294 windows of a topic that a Kafka source fed had appeared.

**Cause.** 0.1.0 stored one clock per partition, and not whether a source or an ordinary producer had set it. It becomes the producers' clock, which is awaited until it is idle.
`restore --shards` starts that idle time again, as every new partition does. Afterwards all 13,545 counts were exact.

**No fix.** Dropping the clock would make the backlog of an ordinary producer late, and the stored value cannot tell the two apart. CHANGELOG.md names the delay.
