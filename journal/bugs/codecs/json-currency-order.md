# JSON did not sort currencies

- **Found by** an independent test of the API.
- **Symptom.** A `Map<Currency, Long>`, or a set of amounts, had another text on each worker, and a kill stopped two of four tasks. Equal keys with such a set had separate state.
- **Cause.** `ElementOrder` sorted a JDK value by its text only if its class overrides `hashCode`. All currencies tied, and kept the order of their identity hash codes.
- **Fix.** The JDK's value classes without a hash code of their content sort by their text: `Currency`, `Class`, `Pattern`, atomics and string builders. An `AtomicReference` sorts by its content.
  Keys that were stored in another order are found [like any others](json-key-order.md).
- **Rejected.** Using every overridden `toString`: some show an identity.
- **Test.** `ContainerOrderTest.sortsJdkValuesThatHaveIdentityHashCodes` failed before.
- **Cost.** None.
