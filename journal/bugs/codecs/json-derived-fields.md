# A patched time left the values that were derived from it stale

- **Found by** a review of [the patches for patterned times](json-patches-and-ignored-fields.md). No release has them.
- **Symptom.** A constructor computed `end` from `start`. After a handoff, `start` had its seconds, and `end` did not. A class with a precomputed hash code was not patched at all.
- **Cause.** A patch sets the fields of a class by reflection, after its constructor and setters have seen the truncated time.
- **Fix.** `DerivedFields` constructs a copy from the object's properties before the patch, and another after it. A field that the first copy reproduces gets its value in the second.
- **Rejected.** Storing such fields in the patch: they may differ in a replay. Replacing the object by the copy: it would lose whatever else its parser has set.
- **Failed attempt.** A patched field whose getter has another name was taken to be derived, and was reset to its initializer. An existing test showed that.
- **Limit.** Nothing is recomputed if no constructor takes properties in their declared order, or if a part refers back to the object.
- **Test.** Three cases of `PatternedTimesTest` failed before.
- **Cost.** Two constructions and a traversal per patched object that has fields outside its JSON. Not measured.

## Inherited properties, and parameters of a supertype

- **Found by** an independent test of this fix. A constructor that took a `Collection` for a `List` field left its derived value stale, and a subclass with a precomputed hash code kept only its minutes.
- **Cause.** Parameters were matched by their exact types, and inherited fields were ordered by name.
- **Fix.** A parameter without a property of its exact type takes the first assignable one. Inherited fields come first, in their declared order.
- **Test.** Two more cases of `PatternedTimesTest` failed before. On a cluster, both classes now keep their whole times.
- **Cost.** As above, now also for such classes.

## A constructor modified the decoded value

- **Found by** an independent test of this fix, which caused it. A constructor that added to its list parameter added two elements at each decoding.
- **Cause.** The copies were constructed from the decoded value's own properties.
- **Fix.** If a property is mutable, constructors and setters get those of another parse.
- **Test.** `PatternedTimesTest.givesNoPartOfTheValueToAConstructorThatModifiesIt`.
- **Cost.** The whole document is parsed again for each constructor that is tried, and once more, for each such object. That is quadratic for a list of them. Not measured.
