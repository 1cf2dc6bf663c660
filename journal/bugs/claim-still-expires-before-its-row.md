# A file's claim still expires before its first row, in two cases

**Status:** Fixed.

**Found by:** the tester of the rows' mends.

**How it showed:** The time of a file's first row was corrected to a later one, and its third row updated. Once the old time had expired, another file with the same first two rows got `200` under `on_conflict=skip` and lost those two
rows, though the first row still lived (`docs/loading.md`: "The claim goes when the first row is deleted or expires"). It takes one of these:

- The update or replace had that row twice, as a feed of changes does, and the time came in the second.
- The file had no claim when its time was corrected, as after a release before 0.4.0, and has grown since under `skip`.

No fix caused it: [the fix](claim-expires-before-its-row.md) misses both. With the correction alone in its body, the other file gets `409`.

**Cause:** `SourceClaims::prolong` looks at `claims[row].stored`, which `find_rows` sets only for the first row of a batch with each key. It needs `claims[claims[row].first]`. And `swap` gives a new claim the time of the file's row, and not of the stored one.

**Fix:** `prolong` looks at the first row of the batch with each key. A new claim gets the later of the times of the file's row and the stored one. A flag in the entry asks for that, so that entries of 0.4.0 replay as they did.

**Test:** `test_a_claim_lasts_however_the_time_of_its_row_was_corrected` in `tests/test_claim_times.py`.

**Cost:** One lookup for each claim that is set, and a new field in its entry.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
