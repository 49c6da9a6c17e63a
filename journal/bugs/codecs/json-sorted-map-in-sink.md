# A sink ignored an annotation that sorts a map

**Found by** an independent test of [the order of hash tables in sinks](json-hash-set-copy.md). With the user's own mapper, a `HashMap` with `@JsonPropertyOrder(alphabetic = true)` was written in hash order.

**Cause.** That fix checked only the mapper's setting before it ordered a map itself.

**Fix.** It also checks the property's `@JsonPropertyOrder` and `@JsonFormat`.

**Test.** `ContainerOrderTest.keepsTheSortingThatAPropertyRequestsInASink`, which failed before.

**Cost.** None.
