# A seed had two traces

`RandomScenarioTest.replaysSeedExactly` found it: seed 102 gave one of two hashes at random. A comparison of the runs' messages and
stored objects showed one run file with two entries in either order.

A flush sorted its entries by hash and then by their address in native memory. A key of one byte has the same hash as that key followed
by the number 0, so the C allocator decided their order, and with it the file's size. Readers accept both orders, so no state was wrong.

A flush orders equal hashes by the entry's position in the snapshot. `SnapshotTest` shows it. The format is unchanged. The cost was not measured.
