# SQL

Ebb had no updating tables: a foreign-key join over change data took 117 lines of Java, and one missing stage made 6,659 of its rows wrong without an error.
The promise is that each output folds to the batch result once input stops. [The reference](../../docs/reference/sql.md) has the scope.

## The path of a script

| Step | Where | Result |
| --- | --- | --- |
| Split, and parse the DDL | `compiler.script` | Statements, with each query as tokens |
| Parse, check the scope, resolve names | `compiler.calcite` | Calcite's operators |
| Type every expression | `compiler.typing` | `Logical` |
| Move filters, drop unused columns | `compiler.logical` | `Relation`, the stored plan |
| Compare with the deployed plan | `StateSignature` | Names of stages, or a refusal |
| Build stages | `InsertBuilder` in `ebb-sql.jar` | An ordinary pipeline |

A new function needs a `ScalarFunction`, a case in `CallResolver` and in `ExpressionCompiler`, and a generator. A new operator needs a `Relation`, after which the exhaustive switches and `GeneratorCoverageTest` name each place that lacks it.

## Calcite sees no expressions

A prototype let Calcite type and simplify expressions. It needed Flink's rules for decimals, `ROUND`, `CHAR` and the charset, refused 17 of 992 random queries that Calcite had simplified, and six of its Nexmark plans differed between Calcite 1.36 and 1.42.

Now every literal, function and operator becomes an opaque `ScalarOperator` before validation. Calcite resolves names, expands stars, checks the grouping and builds operators. It adds no cast that counts, and runs no rule.
`TypeRules` has Flink's types in under 200 lines. For 3,989 random expressions and aggregates, Flink 2.2.1 gave the same type for 3,988, and crashed on one. It accepts none of the 377 keywords as a name that Ebb refuses.

Calcite's parser alone, with a binder of our own, would have been about as much code, and would start faster than the 3 s of `ebb sql explain` on two busy cores. It was not built: scopes, `USING` and table functions are where a well-kept library pays.

| Surprise | Remedy |
| --- | --- |
| Its columns count UTF-16 units, and it lacks Flink's type names | Each token gets a line of its own, so a line number is a position, and a token can be replaced. |
| `ROW(CASE ...)` is a syntax error. The oracle found it at seed 323. | `ROW` is passed as a quoted function name. |
| `USING` asserts that type coercion is on | It is switched on after validation, and the casts are dropped. |
| `convertQuery` copies operators, which loses their recorded positions | `convertQueryRecursive` is called directly. |
| `QUALIFY` arrives as a filter of a computed flag, so the ranking had no limit | Such a flag is inlined. |
| One of 7,500 scripts with a random typo crashed it, by `ORDER BY t.*` | Any failure within Calcite is a refusal at the query. |

## Failures have a defined order

A retraction must fail exactly as its insertion did, and the oracle must predict which rows fail. So an unused column is not evaluated, a filter that can fail passes no other operator, and `AND` and `OR` fail only if no operand decides.
The last rule makes the result independent of the order of evaluation, so it agrees with a database whenever that has no error.

All stages but the parser, and the first one on an append-only input, [stop their task](../../docs/reference/stages.md#dead-letters) on any other failure. That includes the overflows of the stack and of the state limit, which the engine otherwise skips by itself.

## Edits

The signature of a statement leaves out the expressions on append-only rows. The first version compared the names of stored columns, and had three holes, each of which accepted an edit that gives wrong rows:

| Edit | Why it passed | Now |
| --- | --- | --- |
| Select `bid.bidder` instead of `bid.price` above a join | Both were the computed column `EXPR$0` | `ColumnOrigins` traces each stored column to its inputs. |
| Select another sum of a subquery | After pruning, it looked like a changed argument | A call keeps its position among the unused ones. |
| `GROUP BY b, a` instead of `a, b`, without aggregates | Its output is append-only, so the projection above could change | Its keys count as stored columns. |

A fourth hole remained: of `v + 1 AS x, v * 2 AS y`, selecting `y` instead of `x` gives the same pruned plan as an edit of `x`, which is allowed. So the plan also has `StoredColumns`, with hashes of the unused columns' definitions.
`ColumnIdentity` accepts a changed definition only if it replaces the old one: that has left the operator's input, the new one has entered it, and both have the same position among the replaced ones with their origins.
A position alone, as for calls, would refuse the removal of an unused column, and miss a reordering. Aliases cannot identify a column, since they may change.

An accepted edit can give later records other keys, which the workers' comparison of keys refused on a real cluster. So a deploy skips that comparison if only the script differs.

The engine keeps a removed stage's state in case it returns, so a new statement's stage names include the deployment's version.

## The oracle

Each generated term has its text for both systems, and a PostgreSQL condition for the rows on which Ebb must fail. So it checks the error topic's count too. It has its own copy of the rules for types.

Twelve bugs were planted, one at a time. The first generator's 400 quick seeds found nine, among them the upsert output without its state that the test driver used to hide, at seed 15.
They missed strings that compare by UTF-16 units and sums beyond 64 bits, since extreme values rarely met. Each seed now prefers one kind of them, and aggregates take plain columns more often, after which seeds 238 and 6 found those two.
A minimum scale of 5 instead of 6 was still not found. The table of types in `ExpressionsTest` catches it.

The first 800 seeds had no wrong row, and two causes of refusals within the scope: `ON TRUE` after an `UNNEST`, and `ROW(CASE ...)`. A seed takes about 0.2 s, and has 1.6 queries.

## Speed

`SELECT auction, COUNT(*), SUM(price), MAX(price) FROM bids WHERE price > 500 GROUP BY auction` ran on `ebb local` with one worker and 8 shards. The records had five fields, about 100 bytes and 100,000 skewed keys, and half passed the filter.
The hand-written pipeline declares only the two fields that it needs. All processes and the producer shared two cores of a busy machine. Each run measured 8 million records after 12 million, and checked every key's sum.

| Round | Java, µs of the cluster's CPU per record | SQL | Ratio |
| --- | --- | --- | --- |
| 1 | 2.06 | 2.72 | 1.32 |
| 2 | 1.67 | 2.53 | 1.52 |
| 3 | 1.38 | 2.39 | 1.73 |

The target is 1.3. This is with `DynamicReader`, which uses the scanner of `ebb-json`. The first version, with Jackson alone, was not timed. A profile of the worker, before a small change of `TimeParser`:

| Part | Share of samples | Idea |
| --- | --- | --- |
| Reading JSON | 23%, of which 10 points check a timestamp that nothing reads | Parse times from the bytes, without a string and three objects. |
| The aggregate, with its state | 16% | Keep the slots in a `long[]`, and compute the row before only if the reader needs it. |
| Selecting, filtering and projecting | 7% | Let expressions read the parsed row, which saves an array. |
| Formatting | 6% | |
| Encoding rows for the log | 5% | Give `RowCodec` typed cells, which also pack better. |

## What remains

- Windows, and interval, window and temporal joins. `WATERMARK` and the idle timeout are checked, but are not in the plan. A join with bounds on its times runs as a regular join, so it frees nothing.
- A join emits all matches of a change in one call, and stops its task beyond 128 MiB. Chunks need a cursor over a `MapState`, and a queue for the key's later changes.
- For Nexmark: an unused field of a `ROW` is still read, a stage with its input's key still gets a `keyBy`, few groups need a `combine`, and a ranking decodes all its rows for each record.
- An outer join with a further condition scans its own rows for each match, which is quadratic for a hot key.
- A `WHERE` does not turn an outer join into an inner one, so it cannot give the padded side's ranking its limit. Joins are not reordered.
- A regular expression that overflows the stack, such as `(a|b)*` on a long string, is a dead letter on an append-only input, and otherwise stops its task.
- An edit that both reorders and changes several columns with the same inputs and type pairs them by position. Another column in one branch of a `UNION` below a join counts as an edited expression.
- The names in an error's `row` follow the expressions, so after an edit a retraction can have other names than its report. A fix must keep the deployed names for each operator, which now derives them from its input.
