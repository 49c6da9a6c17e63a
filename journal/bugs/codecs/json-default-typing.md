# State of 0.1.0 with default typing was unreadable

- **Found by** an independent test of upgrades.
- **Symptom.** With a mapper that has `activateDefaultTyping`, a stored `Map` or `Set` of 0.1.0 gave a dead letter, and a new timer under such a key did not fire.
- **Cause.** Since the second release, `TypeTags` replaces the mapper's default typing in the stored form, so nothing read the type IDs.
- **Fix.** If the stored form's reader rejects a value, `Binding` tries such a mapper itself. A rerun on a cluster read the values and fired the timers.
- **Remains.** A value that is valid in both forms, such as a `List<Object>`, is read with its type ID as an element. Trying the mapper first would misread the second release's values in the same way.
- **Test.** `DefaultTypingTest.readsStoredContainers` fails without the fix.
- **Cost.** A second parse of each such value, until it is written again. Not measured.
