# Checks of computed fields

## Problem

A transient counter, a view of another field and a stored hash code are wrong after a round trip, and no declaration shows them. The first check matched instruction
sequences, and missed `++count`. A stricter check must not stop a version that 0.4.0 has deployed, although every worker derives its codecs again.

## Options

| Option | Result |
| --- | --- |
| Refuse every transient field | Not built. It breaks the documented lazy cache, and the advice for fields without a codec. |
| Store transient fields | Not built. It changes stored schemas and keys. |
| Compare transient fields at each encoding | Not built. A filled cache looks like a lost counter, and it costs time for each record. |
| **Follow values through the bytecode** | Chosen. A field is refused if a method updates it, a method reads its earlier value, and no guarded code rebuilds it from stored fields. |

No analysis can be complete. `if (!seen.containsKey(id)) seen.put(id, true)` has the code of a cache, and only the author knows whether its loss matters.
Likewise, no finite set of synthetic keys covers every `equals`.

## Where the refusal happens

Only the schema passes through all wrappers of a codec, so a refused class has `RefusedFields` as its list of fields. That list equals the plain one, and is stored like it.
`CodecValidator` looks for it at a first start, at a deploy and in `TestDriver`. `DerivedFieldCheck` stays for the forms that always made the derivation itself fail.
A class in an untyped field is seen only at run time, and is refused when it is encoded, by a pipeline version that was deployed at level 5.

## Cost

The checks run when a codec is derived. The first interpreter inlined recursive calls up to its limit, and took up to 4 s for one of the classes in `ebb.jar`. It now inlines no method within itself.
The table covers all fixes of the codecs since 0.4.0: a round trip in ns, on one thread of a busy shared VM, in four alternating runs.
A `HashMap` in a record may cost about 15% more. Elsewhere, the noise exceeds any difference. The code of records without maps or objects is unchanged.

| Value | 0.4.0 | With the fixes |
| --- | --- | --- |
| A record of four scalars | 41; 53; 49; 44 | 39; 53; 52; 39 |
| A plain class with a list and a set | 1,065; 1,081; 1,053; 736 | 760; 1,069; 905; 864 |
| A record with a `HashMap` of four entries | 306; 438; 433; 441 | 482; 473; 494; 521 |
| With a `LinkedHashMap` | 305; 490; 509; 454 | 468; 462; 358; 529 |
| With an untyped map | 630; 977; 991; 979 | 968; 959; 664; 913 |
