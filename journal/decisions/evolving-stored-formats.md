# Evolving the stored formats

## Problem

The engine's codecs are positional, so a new record component changes every format that contains the record. A `Layout` is in six of them.
Two releases avoided that by storing histories as removed states with special names. Separately, 54 comparisons of revisions in 35 files
selected old behavior without naming it.

## Options for formats

| Option | Cost of one new component | Result |
|---|---|---|
| Frozen copies of the old records | A copy and a converter of each record on the path to the format's root | Not built. |
| A read-only codec per changed class, as `EarlierSnapshots` had | One class in each format's table. A primitive needs a wrapper type. | Deleted. |
| Stored schemas, converted as user state is | None | Not built. The coordinator would depend on the runtime, and the log's hand-written codecs have no schema. |
| `@Since(revision)` on the component | One annotation | Chosen. |

`RevisionCodec` derives a type's codec for one revision, and omits later components. Their value is what their own codec decodes from zeros,
so there is no table of defaults. It also writes that form, which a rolling upgrade will need. Only `LegacyLayoutCodec` is read-only.

It does not cover a component that is removed or changes its type, a hand-written codec, or a value that is stored without a version.

## The guard

A forgotten annotation would show only in the archives' system test, and only if an archive has that variant. `StoredFormatsTest` compares
the third release's schemas of seven root types with today's decoders, in about a second. It also reads a snapshot that each release's jar wrote,
which no archive has. It replaces a test that made its old snapshot by cutting two bytes from a new one.

## Replay rules

Until release 0.5.0, each constant of `ReplayRules` named a behavior and its last revision. One comparison was `== LATEST`, and selected the encoding of JSON keys.
Adding a revision would have made the third release's replays encode keys differently. `Revision.isBefore` is now private to its package.

## What was deleted

HTTP producer tokens and KafkaJS fingerprints of the first two releases served only clients that keep running through an upgrade.
`Format.withStoredForm(Parser, Map)` was also a candidate, but a jar in a backup may link against it.
