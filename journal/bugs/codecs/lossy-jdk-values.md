# Some of the JDK's values changed in a round trip

- **Found by** an independent test of the operators. Reading found the calendar.
- **Symptoms, causes and fixes.**

  | Value | Symptom and cause | Fix |
  | --- | --- | --- |
  | `Pattern` | `ID-(?i)abc` matched `id-abc`, since `flags()` includes inline flags. | It stores the initial flags, from a serialized copy. |
  | `SimpleTimeZone` | Only its id was stored, so it became GMT. | Refused, also in a calendar, unless the id selects the same rules. |
  | `GregorianCalendar.from` | It lost its Gregorian change, and so was unequal. | Stored after a marker. |
  | `Vector`, concurrent and synchronized containers | One that was held twice became two, since they counted as immutable. | They are shared. |
  | `AtomicReference`; an atomic number or `StringBuilder` in an untyped field | The same. They have no header for a reference. | The second use is refused. A header would change stored schemas. |

- **Wrong guess.** That flags of 0 are right whenever `compile(text).flags()` equals the pattern's. `ID-(?i)abc` has the same `flags()` with and without `CASE_INSENSITIVE`.
- **Limit.** A pattern or a zone that 0.4.0 stored has lost the information. Keys keep their bytes.
- **Replays.** `LOSSY_BUILT_INS` and `DUPLICATED_CONCURRENT_OBJECTS`.
- **Test.** `BuiltInTypeTest` and `ObjectGraphsTest`.
- **Cost.** Encoding a pattern that may have inline flags serializes it. A value with an `AtomicReference` needs an object table.
