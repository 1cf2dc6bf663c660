# After a rescue of the catalog, a new table has the rows of a forgotten one

**Status:** Fixed

**Found by:** the fixer of the rescues, on a lead from reading the code.

**How it showed:** In a cluster of five, a replica of the catalog was away while a table was made and filled. The disks of the other two were lost, and the copies of the catalog on the remaining two nodes were damaged.
After `declare-lost`, a new table of another name answered an insert of 40 rows with 30 duplicates. With either copy whole, the old table came back and the new one was empty.

**Cause:** The catalog had gone back to before the old table, and gave its id out again. The partitions that had not gone back took the creation for a repeat. A creation that has reached some partitions and no copy when the disks are lost leaves the same state, without rows.

**Fix:** A new leader of the catalog whose group lacks a voter, or has a lost one, commits `SkipIds` before it takes any change. New tables then skip 10,000 ids.
The skipped ids count as dropped only from the next creation on, which erases the forgotten rows. Until then a copy of the catalog that turns up can still bring the tables back. Since 0.7.0 ids are [drawn at random](../what-a-rescue-forgets.md) instead.

**Test:** `Rescue.GivesNoNewTableTheIdOfOneThatTheCatalogHasForgotten`.

**Cost:** One field in format 6 of the catalog, and one kind of entry. While a voter is lost, a new leader takes changes only after its first sweep. A later `declare-lost` of several nodes repeats the drop of up to 256 ids that no table had.

**What failed:** On paper, raising the last id at once. The forgotten tables' rows would be erased before a late copy could bring the tables back.
