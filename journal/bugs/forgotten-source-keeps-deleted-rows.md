# A database that was forgotten and followed again kept its deleted rows

**Status:** Fixed

**Found by:** the authors of earlier fixes, by reading.

**How it showed:** After `source forget`, the same command copied over the old rows, and was current with rows that PostgreSQL had deleted.

**Cause:** Only `--end` left a mark for the rows.

**Fix:** `source forget` leaves `forgotten:NAME`, which asks a new source for `--copy-again` as `ended:NAME` does, but does not keep another source from emptying the table.

**Test:** `test_a_forgotten_source_is_followed_again_only_by_a_new_copy`.

**Cost:** One more record, until it is forgotten too.

At first a source that `--source` had named got no mark, as a database was told by its name. It is now told by its era
(`test_a_forgotten_source_with_a_name_of_its_own_needs_a_new_copy`).
