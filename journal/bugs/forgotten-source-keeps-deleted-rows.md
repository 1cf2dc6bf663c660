# A database that was forgotten and followed again kept its deleted rows

**Status:** Fixed

**Found by:** the authors of earlier fixes, by reading.

**How it showed:** After `source forget`, the same command copied over the old rows, and was current with rows that PostgreSQL had deleted.

**Cause:** Only `--end` left a mark for the rows.

**Fix:** `source forget` leaves `forgotten:NAME`, which asks a new source for `--copy-again` as `ended:NAME` does, but does not keep another source from emptying the table.

**Test:** `test_a_forgotten_source_is_followed_again_only_by_a_new_copy`.

**Cost:** One more record, until it is forgotten too. A source with a name of its own from `--source` gets none.
