# A wrong join that compares the partition keys of its two sides is published

**Status:** Fixed

**Found by:** the tester of the SDK fixes, at 57feff9. The fix 64c4e15 caused it: 0.4.0 refuses these calls with `wrong_join`.

**How it showed:** A stage joins two tables by an ordinary column through a `std::map`, and counts a pair only if one side's id is lower, as one does to count each pair once. It answered `200` with 8 where 100 pairs match. So did a stage that looks for the id that follows its own. Without the comparison the join was refused.

**Cause:** The made-up keys of the tables used to alternate. Now all keys of one table lie below those of the next, so a test of their order fails for every pair in one of the two deals. `shows_join` needs a difference in every deal.

**Fix:** The keys of the plain rows alternate again. The rows with the module's constants tie with each other, so they keep a range of keys for each table. If only some deals show a difference, all are tried again with a second copy of those rows, whose keys lie in the opposite order and between the others. A comparison of keys then holds for some pairs in every deal, while the lowest and the highest key of each constant, which break ties, stay in their tables.

**Test:** `test_a_wrong_join_that_compares_the_keys_of_both_sides_is_refused` in `tests/test_joins_that_order_their_keys.py`

**Cost:** A right stage is tried in every deal, where the first was enough, so the trial of two tables makes twice the runs. A slow stage thus uses up the trial's CPU after fewer sets of rows.
