# The join trial misses a join of one table whose first pass marks keys by a rare value

**Status:** Fixed

**Found by:** the SDK fixer, while trying wrong joins against [another fix](trial-refuses-two-passes-with-a-huge-sum.md). 0.4.0 has it too.

**How it showed:** A stage over a table that is partitioned by card puts the shops that have a payment of 777 into a `std::set`, and counts their payments in a second pass. It answers `200` with 2 where 21 is right.

**Cause:** Only the rows of the constant 777 have that amount. Their shop is 777, which both halves mark for themselves, or a key that no row of the other half has as its shop. So no row gains from a mark in the other half.

**Fix:** The second search tries rows in which only one half has the constants, and the other holds the matching keys.

**What failed:** Without a test for ties, these rows and [the later rounds](self-join-escapes-the-trial.md) refused 5 more of 1,656 right calls, all lists that are cut after a sort that is not stable. Now a partial that grows when the rows lie apart is let through.

**Test:** `test_a_wrong_join_of_one_table_by_a_rare_mark_is_refused` in `tests/test_joins_by_a_mark.py`.

**Cost:** More runs for a stage that reads one table twice. A mark that is negative or above 100,000 is still missed, and so is one in a stage whose reducer returns a plan or whose partial grows apart.
