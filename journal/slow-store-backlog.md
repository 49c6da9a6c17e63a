# A slow store admitted too much

**Found by** `ObjectStoreFaultTest.slowStoreLimitsTheGrowthOfTheState`, once reports of the store's problems changed the simulation's schedule: 64 MB against its
bound of 60. Without those reports, seeds 24 and 35 of the first 40 gave 62 and 70 MB.

**Cause.** `UploadLimiter` raises its limit while no upload completes, to ride out an outage. It did so during every long upload to a store that was already behind.

**Fix.** The limit does not grow if the latest upload left it exceeded. The test is unchanged.

| Variant | Seeds | State after 120 s |
|---|---|---|
| Before | 40 | 41 to 64 MB, median 51 |
| `MIN_BUSY_SHARE` 0.5 | 40 | the same |
| `THROTTLED_SHARE` 0.25 | 40 | 39 to 58 MB, median 48 |
| The fix | 26 | 39 to 59 MB, median 48 |

The gain is small, so other seeds may still exceed the bound. Each worker's assumed initial rate, which exceeds this store's, is the likely remaining cause.

**Cost.** An outage that begins while the store is behind keeps the input throttled.
