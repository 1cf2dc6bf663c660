# After a rescue that forgets a change of a table, the next change never reaches the partitions

**Status:** Fixed

**Found by:** the tester of the fixes to rescues and restores, at a4a0f8e. 0.5.0 has it too.

**How it showed:** The catalog went on from an old copy, with all other copies damaged, and forgot the column `salary`. A new column `refund` got `200`, and its values were read back as `salary`. After two forgotten changes, every insert got `503 schema_behind` while `status` named no problem.

**Cause:** The next change gets a version and a column id that the partitions already have, and they take it for a repeat. `SkipIds` covers only tables and principals.

**Until 0.6.0:** It had no fix. Versions and column ids could be skipped too, but a partition must then accept a schema that lacks a column which it has.

**Fix:** The catalog [takes the later definition back](../what-a-rescue-forgets.md) from the partitions, unasked and before any change of the table.

**Test:** `test_a_new_column_starts_empty` and `test_forgotten_columns_come_back_unasked`.

**Cost:** None.
