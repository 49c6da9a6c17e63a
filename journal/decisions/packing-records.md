# Packing records

`RecordPacker` knew only varints and 8-byte words. A string became up to 32 columns of characters and misaligned all later fields, and a record
of over 96 bytes went to zstd whole. Records with an id, a country, a time and a price took 27 to 29 of their 39 bytes. With columns for texts and
decimals they take 6 to 7.
