# One row far after the others made calls for the latest rows fail for good

**Status:** Fixed.

**Found by:** the reads tester.

**How it showed:** With 1.2 million rows of two weeks and one of a year later, a `LatestRows` route got a final `422`.

**Cause:** Hosts look back by time, as if rows lay evenly, and each row of a look became a key. A look that met the crowd passed the cap.

**Fix:** A row's score never changes, so the `Adder` drops the losers after each batch. The estimate now decides only how many rows are read.

**Test:** `test_the_latest_rows_are_found_though_one_lies_far_after_the_others`.

**Cost:** None was measured. Such a call still reads the whole table.
