# A followed truncation erased the rows of other clients

**Status:** Fixed in 0.9.0 by [copying anew on doubt](../postgres-copies.md): a mirror has one writer, and a first start over any rows needs `--copy-again`. See `test_a_first_start_spares_the_rows_of_others` and `test_a_row_that_comes_just_before_the_first_copy_is_spared` in `tests/follow/test_postgres_copies.py`.

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** 50 rows were acknowledged over HTTP, and none was left after a `TRUNCATE` in the source.

**Cause:** The follower looked only for the records of files and feeds, and other writes leave none.

**Fix:** From level 2 on, a partition marks a table to which such a write adds a row. The follower asks every partition before it empties any. A record for such writes was not chosen, since each write would then need the partition that keeps the records.

**Test:** `test_a_truncation_spares_the_rows_of_a_client`.

**Cost:** A byte in each write's entry, a field of the manifest, and one more round for a truncation. Whoever wants such rows erased now gives `--erase-other-rows`.

Rows from before level 2 have no mark.

A client's write between the question and the erasure was still erased. So each partition now checks its mark again as it is emptied (`ApplyChanges.EmptiesNoTableThatHasAClientsRow`).
The others are emptied all the same, as the error says. Three more cases remained, whose tests are in `tests/follow/test_other_writers.py`:

- `--rejects` then set the truncation aside, and left the table half emptied. `FeedState::sent` shows that the clear has been sent, so the
  follower now sends it again, and stops unless every partition has applied it (`test_a_truncation_that_is_set_aside_has_erased_nothing`).
  Likewise one that was set aside stays so once later changes may be stored, as their partitions would skip it.
- A file or feed whose record was made after the listing lost its rows. Each partition now starts to watch before the listing, and any write
  of another source ends its watch (`test_a_source_that_starts_after_the_question_keeps_its_rows`). That costs one more round, and a field
  in the entry and the manifest. To hold other writes back instead would have needed a lease for a follower that dies.
- A follower that had started at level 1 never asked. It now reads the level before each clear
  (`test_a_follower_that_runs_through_the_finish_asks_for_other_writers`). If the finish comes just after that, the node asks for it.
