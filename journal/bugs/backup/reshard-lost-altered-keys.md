# Another shard count lost the state of keys that JSON had altered

- **Found by** an independent test of the operator's tools.
- **Symptom.** After an upgrade from the third release, `restore --shards=4` of a single shard exited with 0, and 29 of 40 counts restarted. The key had an empty string under `@JsonInclude(NON_EMPTY)`, and `toString` as its text form.
- **Cause.** The entry is stored under the key that its JSON [was converted to](../../decisions/altered-keys.md), with null for the empty string. The restore selected the shard from that key's text. It noticed only a text that gives another old shard.
- **Fix.** `AlteredKeyCheck` mutates each key that was read from JSON, one part at a time. If JSON converts a mutation with another text form to the stored key, the shard is unknown, and the restore refuses without `--allow-loss`.
  With the flag, the entry goes to the stored key's shard, which is right if the key was not altered. That covers a version in the legacy form too.
- **Rejected.** Copies in all shards would fire a timer once per shard, or in the wrong one. A check of the key's class would refuse keys that have no empty field.
- **Remains.** The stored data does not show which key was the real one, so such a cluster cannot raise its shard count without loss.
  The mutations are null, empty, a sample and the adjacent time. They miss a custom serializer that alters only other values, changes within a map, and a class that the binary codec refuses.
- **Test.** `AlteredKeysTest`.
- **Cost.** Such a restore decodes several mutations per field of each converted key. It was not timed. Running tasks are unaffected.
