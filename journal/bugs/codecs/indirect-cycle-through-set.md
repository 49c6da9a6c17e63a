# An indirect cycle corrupted a set

- **Found by** an independent test of the operators.
- **Symptom.** An order had its items in a list and in a `LinkedHashSet`, and an item's hash used its order's id. The decoded set contained none of its three items.
- **Cause.** The encoder refused only a direct reference to an incomplete object within an element. Here the element was a reference to a complete item, which referred to the incomplete order.
- **Fix.** An entry remembers the incomplete object that it reaches, and such an element, map key or heap element is refused. It is allowed if its `equals`, `hashCode` and `compareTo` read only its own
  scalar fields (`ComparedFields`), since such programs work. For the values that 0.4.0 stored, the decoder refills these containers when the value is complete.
- **Not chosen.** Filling all sets last, without a refusal. A record's constructor may copy its set before that, and a hash may throw or collide on unset fields.
- **Replays.** `UNCHECKED_INDIRECT_CYCLES`.
- **Test.** `ObjectGraphsTest`, with 2,000 generated graphs that must come back isomorphic or be refused.
- **Cost.** A decoded set or map that has a reference, and keys that compare other objects, is filled twice.
