# A migration that waited for a standby showed in some rows

**Status:** Fixed in 0.9.0: a look at the catalog does not count while a transaction that it cannot see has changed a label or the publication.

**Found by:** its author, by reading, before the release.

**How it showed:** While the renaming of a label waited for a synchronous standby, rows that were committed without waiting got the new name here, and the others kept the old one. After a change of the publication, later inserts arrived without the updates before them.

**Cause:** A batch waited only for a look that saw its own transactions. Neither statement locks writers out.

**Test:** `test_a_migration_that_waits_for_a_standby_shows_in_no_row`.

**Cost:** The follower waits for as long as such a transaction is open.
