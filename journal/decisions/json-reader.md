# Reading JSON

Parsing is the largest part of the fleet pipeline's user code, and it must be exact: invalid JSON goes to `rejects`.
The plan was dsl-json or fastjson2, which took 150 to 200 ns a position at design time, against 480 ns or more for Jackson.

## The fast libraries accept invalid JSON

Thirteen invalid documents went through each library's streaming reader. Jackson rejected all of them.

| Library | Accepted |
|---|---|
| fastjson2 2.0.66 | a missing comma, a trailing comma, single quotes, `01`, `1.`, `+1`, `1.e5`, `1L` |
| dsl-json 2.0.2 | `1.e5`, `1e5d`, and in a skipped field `[1,,oops]`, `"\q"`, `1-2` |

Making either strict takes our own number grammar and our own skipping, which is most of a parser.

## First decision: a scanner in the example

Jackson defines what is valid and writes every syntax error. In front of it, `FlatJsonScanner` reads flat objects of
numbers and plain ASCII strings, and gives up on anything else. Both fill the same `FieldValues`, so the input rules exist
once. `FlatJsonScannerTest` checks that whatever the scanner accepts, Jackson accepts with equal values; it passed
on 2 million generated and 2 million mutated inputs (`-DinputCount=2000000`).

## Measurements

A throwaway program alternated the variants in one JVM, each in its own class loader, on a 32-core AMD EPYC with a load
average above 20. The ranges are the medians of three runs. Trust the ratios: separate processes differed by 2x.

| Variant | ns a position |
|---|---|
| Scanner, with validation and the resulting record | 215 to 230 |
| dsl-json, reading the numbers only | 241 to 251 |
| fastjson2, reading the numbers only | 272 to 277 |
| Our Jackson path (strict UTF-8, numbers from their text) | 927 to 959 |
| The same with a `BigDecimal` and `Double.parseDouble` for every number, and no name table | 1,302 to 1,381 |

- Converting exponents and 17-digit doubles inside the scanner costs the common case about 13 ns (it was 204 to 212). It
  stays, since producers that print full-precision doubles would otherwise always take the Jackson path.
- Failed: matching a field name with one 8-byte load and a hash lookup in place of a byte loop. It took 253 to 287 ns against
  207 to 219. The likely cause is that the next offset then waits for the table lookup, while the loop's branches are predicted.

## Second decision: the scanner moves into `ebb-json`

Users do not write 600 lines of parser, and with `ebb-json` the pipeline cost 1.5 to 1.9 times as much. The faster libraries were
still too lax, so Jackson remains the definition, and `DirectReaders` derives a reader for plain records. It returns Jackson's value or
gives up, and `DirectReadersTest` compares the two (400,000 inputs for each of its three generators). That test found
that Jackson reads `-0` as positive zero.

| Reader | Share of the [chain's](cost-per-event.md#the-plain-pipeline) profile, without fence hints |
| --- | --- |
| One general path for numbers, with the position in a field | 10.8% |
| Also a straight path for integers and fractions of up to seven digits | 8.2% |
| That, with `Unsafe` in place of a `VarHandle` | 8.7%, not kept |

- The fleet needs `17.0` as an integer, a default type and the refusal of unknown types. `@JsonTypeInfo` takes an unknown type
  for the default one, and a flat record would reject `"driver":"text"` in a position. Hence `createUnionFormat`.
- Writing stays with Jackson: about 0.5 µs for four fields. Binary codecs between stages avoid it.

## Third decision: a compiled reader for each layout

The direct reader still looped over members, looked up each name's bytes and stored each value in an array. A producer repeats
the order of its members and the bytes between them, so `AdaptiveReader` samples those and compiles them into straight-line code.
Reading fell from 11.0% to 6.7% of the [chain's](cost-per-event.md#a-third-pass-with-instruction-counts) profile, and allocates 160 bytes less.

- Compiling only the order of the record's components needs no sampling, but misses any producer that sorts its names.
- A document tries at most one layout that fails. Trying all of them at each depth would take exponential time.
