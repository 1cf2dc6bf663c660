# A write that an earlier release took is not guarded when it is repeated after a change of its table

**Status:** Fixed

**Found by:** the API fix tester

**How it showed:** After the upgrade and a new column, the repeat of a keyed insert doubled a row. After a drop and a create, the repeat of a keyed
delete erased the new table's row. A repeated deletion that had found nothing got `409 row_missing`.

**Cause:** Earlier releases kept no note of the table with a key, and no claim by the table's name. Such keys last for `result_retention`.

**Fix:** The `409` does not apply under an old key. An insert whose partitions rest on its digests first asks every partition what it remembers of the key, and
gives those counts if they cover its rows. If they cover only some and the table may have gained a column, it is refused. A body that this release refuses is looked up under its key too, and
is read as before if the key is an old one; the `upgrade` tester found that `400` at c1e4fcb.

Such a key is stored under a hash of its table's id. So the first change of the catalog by release 0.5.0 notes the id of each table, in `old_tables`. For `result_retention` after a node's start, a keyed delete, replace or update
of a later table of such a name also asks for the key under that id. A table that an earlier release has itself dropped left no name, so a repeat reaches its successor as it did under that release.

**Test:** `tests/upgrades/test_old_keys.py`, on a data folder of b4b186c, and `OldKeys.*`.

**Cost:** Such a repeat needs every partition. A keyed body that is refused for its text needs its key's partition, and gets `503` while that is down.
The catalog and its entries have a new field, and the names of the tables from before the upgrade stay in it after a drop. A write to the successor of such a table needs a third partition during a node's first day.

**What failed:** The earlier test wanted the repeat to be read without the new column. That doubles the rows of a key that was first used after the column came.
Each node at first kept the ids in its memory, so a restart lost them.
