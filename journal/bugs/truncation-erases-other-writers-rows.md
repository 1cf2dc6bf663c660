# A followed truncation erased the rows of other clients

**Status:** Fixed in part.

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** 50 rows were acknowledged over HTTP, and none was left after a `TRUNCATE` in the source.

**Cause:** The follower looked only for the records of files and feeds, and other writes leave none.

**Fix:** From level 2 on, a partition marks a table to which such a write adds a row. The follower asks every partition before it empties any. A record for such writes was not chosen, since each write would then need the partition that keeps the records.

**Test:** `test_a_truncation_spares_the_rows_of_a_client`.

**Cost:** A byte in each write's entry, a field of the manifest, and one more round for a truncation. Whoever wants such rows erased now gives `--erase-other-rows`.

Rows from before level 2 have no mark.

A client's write between the question and the erasure was still erased. So each partition now checks its mark again as it is emptied (`ApplyChanges.EmptiesNoTableThatHasAClientsRow`).
The others are emptied all the same, as the error says. `--rejects` then leaves the table so: `test_a_truncation_that_is_set_aside_has_erased_nothing` is expected to fail.

**What is left:** A file or feed whose record is made in that moment is not seen, and its rows are erased. No fix has been tried.
`test_a_truncation_spares_a_file_that_is_loaded_just_before_it` is expected to fail.
