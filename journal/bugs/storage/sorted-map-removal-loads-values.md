# A removal from a cold sorted map loaded all its values

**Found by** an independent test of limits. After a failover, `removeRange` on 100,000 values of 20 kB ended one worker after another.

**Cause.** A missed node requested a range of ids, which nodes share with large values.

**Fix.** A miss requests its neighbors on the same level of the tree, which it finds through the levels above. Only a missed value requests values. A section of their own for values would have changed the stored form, and left existing maps as they were.

The first version assumed eight cells per node. With keys of 300 bytes it requested too few parents, and a scan waited 475 times where `ColdCollectionTest` allows 80. It now assumes two.

**Test.** `ColdCollectionTest.loadsNoValuesOfASortedMapFor`.
