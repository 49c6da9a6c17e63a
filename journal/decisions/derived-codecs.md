# Codecs derived from records

Every wire message, state value and record between stages needs a codec. Writing them by hand repeats each record twice and
invites mismatches, but they run several times per event.

| Option | Assessment |
|---|---|
| Reflection per value | Boxes every primitive. Not built. |
| An annotation processor | Adds a step to each pipeline author's build. Not built. |
| Generated bytecode | Still needs method handles to reach a private record of another class loader. Not built. |
| Composed method handles, as constants of one hidden class per codec | Chosen. |

Encoding and decoding a record of eight primitives took 51 to 58 ns derived, and 58 to 61 ns with a hand-written codec
(medians of three runs, alternated in one JVM on a busy AMD EPYC).

Three format decisions follow from the contracts:

- Equal values must give equal bytes, and `Map.of` iterates differently in each JVM, so maps are sorted by encoded key.
  A map's own iteration order does not survive a round trip.
- A false element count must not allocate much, so a count may not exceed the remaining bytes. Elements with an empty
  encoding would break that rule, so each gets one padding byte.
- Recursive types are limited to 64 levels in both directions, so that input cannot overflow the stack and all output is readable.
