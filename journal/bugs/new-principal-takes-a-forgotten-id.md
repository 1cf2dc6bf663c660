# After a rescue of the catalog, a new principal has the keys and results of a forgotten one

**Status:** Fixed.

**Found by:** the fixer of the rescues, on a lead from reading the code.

**How it showed:** A principal was made, and wrote under a key. The catalog then went on from a copy of one disk from before that, and the other nodes' copies of the catalog were damaged.
A new principal of another name got `422 key_reused` for its first use of that key. The same id decides who may read or erase a stored result. It breaks O5.

**Cause:** [As for tables](new-table-takes-a-forgotten-id.md), the catalog gave the id out again, while the partitions and result groups had not gone back in time.

**Fix:** `SkipIds` also skips ids of principals. They take no [ordinals](principal-of-a-backup-gets-another-id.md), as after a restore, so a forgotten principal that is made again can repeat its keyed inserts without doubling rows.

Another lead proved harmless: `reconcile` may take the count of ordinals from one side and the admin that a restore made from the other. One ordinal is then passed over, and none is given twice.

**Test:** `tests/rescues/test_ids_after_a_rescue.py`, `Commands.SkippedIdsOfPrincipalsTakeNoOrdinals` and `Reconcile.NoOrdinalIsGivenTwiceIfOnlyOneSideHasPutTheAdminOfARestore`.

**Cost:** The entry has one more field, which 0.5.0 cannot read. A forgotten principal that is made again is a new one, so its repeats are carried out anew.
