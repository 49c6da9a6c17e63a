# Declared states and discardable fields

## Problem

Two guesses from bytecode could lose state without an error.

- A deploy compared the *expressions* by which calls form the names of states. It could not see a name that a condition or a helper's builder changes, and those keys started with new state.
- A codec took a `transient` map for a cache if a lookup preceded its `put`. A set of seen ids has the same bytecode.

Each fix had added a rule, and no analysis can be complete.

## Decision

A stage may use only the states in its layout, and `StateCheck` fails any other use. A miss of the analysis is therefore an error, and never a loss. A function declares its states by `listStates`, or by the fields and constants that its code reads.
A function whose calls create a descriptor is refused at the deploy, since its records would all become dead letters. Each transient field needs `@Discardable`.

Versions of earlier releases run unchecked. Their stored expressions still count at the next deploy, which must declare those names.

Deleted: the interpreter of name expressions, the second scanner with its "unattributed" states, the correction of layouts from before 0.4.0, and the flow rules for transient fields.

## Why constants are still found by following calls

The plan was to delete that search too, and to take all constants that a function's class mentions. Three variants were considered or tried, against the 14 ways to reach a descriptor in `StateChangesIT`.

| Variant | Result |
| --- | --- |
| Only `listStates` | Not built. It breaks every existing pipeline, and a lambda cannot override a method. |
| All constants of the class | Not built. Two lambdas of one class then share all states, so one can switch from a shared constant to a new one unnoticed. That is [a fixed bug](../bugs/deploys/state-name-of-two-stages.md). |
| Follow calls, but take all fields of each object, and no receivers that come from records | 6 of the 14 failed. For `this::count` the rename passed silently, since the pipeline's object also held the other stage's descriptor. Sealed types, enums and composed lambdas would have failed at run time. |
| **Follow calls and field reads** | Chosen. All 14 pass. |

So too large a set is as unsafe as too small a one was, and only the second is now caught at run time.

## Limits

The check compares names. A function that lists one descriptor, and opens another of that name and kind, gets no comparison of the second one's type.
A library's class with a transient field cannot get the annotation, and needs a codec.
