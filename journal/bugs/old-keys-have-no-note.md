# A write that an earlier release took is not guarded when it is repeated after a change of its table

**Status:** Fixed in part

**Found by:** the API fix tester

**How it showed:** After the upgrade and a new column, the repeat of a keyed insert doubled a row. After a drop and a create, the repeat of a keyed
delete erased the new table's row. A repeated deletion that had found nothing got `409 row_missing`.

**Cause:** Earlier releases kept no note of the table with a key, and no claim by the table's name. Such keys last for `result_retention`.

**Fix:** The `409` does not apply under an old key. An insert whose partitions rest on its digests first asks every partition what it remembers of the key, and
gives those counts if they cover its rows. If they cover only some and the table may have gained a column, it is refused. A body that this release refuses is looked up under its key too, and
is read as before if the key is an old one; the `upgrade` tester found that `400` at c1e4fcb.

Such a key is stored under a hash of its table's id. So for `result_retention` after its start, a node remembers the first id that it saw under each name, and a keyed delete, replace or update of a later table
of that name also asks for the key under that id.

**What is left:** A repeat through a node that has started since the drop. Nothing stored says which ids a name has had, so every such write would have to ask under the id of every dropped table.
Only keys of releases before 0.3.0 lack the claim by name, and they end a day after the upgrade.

**Test:** `tests/test_old_keys.py`, on a data folder of b4b186c, and `OldKeys.*`. The restarted case of `test_a_repeated_deletion_spares_the_next_table_of_its_name` is expected to fail.

**Cost:** Such a repeat needs every partition. A keyed body that is refused for its text needs its key's partition, and gets `503` while that is down.

**What failed:** The earlier test wanted the repeat to be read without the new column. That doubles the rows of a key that was first used after the column came.
