# A keyed repeat was read by a newer table, and doubled its rows or got `400`

**Status:** Fixed.

**Found by:** the `edges` and `storage` testers, at b4b186c.

**How it showed:** After an ignored field became a column, a repeat sent its rows to partitions that had never seen the key. After the table
gained `version_by`, a repeat got a final `400`.

**Cause:** The body was judged before the key, and always by the present schema.

**Fix:** The claim keeps a note of the table as it was (`KeyNote`), and a repeat is read by that. A refused body first looks for such a
note, which leaves its key unused. Keys of earlier releases have no note, and are read as before.

**Test:** `tests/writes/test_repeated_writes.py`, the tests of `version_by` and of an ignored field.

**Cost:** The log has a new kind of entry, which earlier releases cannot read. A keyed body with a bad row costs one entry if the table has
ever been altered.
