# Keys shared the modifiable parts of some default values

- **Found by** an independent test of the pipeline API. Reading found the other two cases.
- **Symptom.** With a default that held `Map.of("buy", new ArrayList<>(), "sell", new ArrayList<>())`, each key read and stored the entries of earlier keys.
- **Cause.** `DefaultValues` took three kinds of value for immutable:
  - any map with the class of `Map.of()`, which is also that of two or more entries;
  - a record whose accessor returns an unmodifiable copy of a modifiable field;
  - an array of an unknown class, since it has no fields. No release had this case.
- **Fix.** It inspects and copies such a map's values and such a record's fields, and copies the array through the codec. A map of constants keeps its identity. Map keys are not copied.
- **First attempt.** An independent test found that it copied maps of `Collections.emptyList()` and of records with a `Set.of`, which broke `==`. These now count as constants.
  A `TreeSet` in such a map is modifiable, so it passes the codec like a stored value, and JSON drops its comparator.
- **Replays.** A block of an earlier release still gets the shared map or record, since its outputs may depend on `==`. The default's content is saved first, so that changes by that replay reach no later copy.
- **Test.** `DefaultValuesTest`. On real processes, each of three keys had only its own entry.
- **Cost.** A copy for each read of such a default.
