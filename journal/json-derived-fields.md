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
