# A record's map decoded a value as another entry's

- **Found by** an independent test of the operators.
- **Symptom.** With plain objects as keys, `{1=basic, 2=premium, 3=basic}` came back with `3=premium`.
- **Cause.** `MapCodec` encoded each key with an object table of its own, to sort the bytes. The decoder counted the keys' objects in the enclosing table, so each backward reference across a key was off.
  `DatumReader` had the same mistake, which affected conversions after a deploy and `ebb dead-letters`.
- **Fix.** Both decode such a key apart, which also reads the stored values correctly.
- **Why that was not enough.** An object in a key and elsewhere in the record then became two, so a map with identity keys no longer found the elements of the record's own list.
  From level 5 on, keys with objects use the enclosing table, and bit 31 of the entry count says so (`MapHeader`). State keys share nothing, and keep their bytes.
- **Replays.** `MISCOUNTED_MAP_KEYS`.
- **Test.** `RecordMapsTest`, `FieldConversionTest`, and `SharedCells` in `GeneratedClassesTest`.
- **Cost.** A map with objects in its keys has four more bytes, and encodes each key twice.
