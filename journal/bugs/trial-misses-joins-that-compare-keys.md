# A wrong join that compares the partition keys of its two sides is published

**Status:** Fixed

**Found by:** the tester of the SDK fixes, at 57feff9. The fix 64c4e15 caused it: 0.4.0 refuses these calls with `wrong_join`.

**How it showed:** A stage joins two tables by an ordinary column through a `std::map`, and counts a pair only if one side's id is lower, as one does to count each pair once. It answered `200` with 8 where 100 pairs match. So did a stage that looks for the id that follows its own. Without the comparison the join was refused.

**Cause:** The made-up keys of the tables used to alternate. Now all keys of one table lie below those of the next, so a test of their order fails for every pair in one of the two deals. `shows_join` needs a difference in every deal.

**Fix:** The keys of the plain rows alternate again. The rows with the module's constants tie with each other, so they keep a range of keys for each table, and a join that needs such a constant and compares the keys too is still missed.

**What failed:** 794e7fc tried all deals again with a second copy of those rows, whose keys lay in the opposite order. It caught these joins, but [refused the latest ten rows of two tables](trial-refuses-the-latest-rows-of-two-tables.md)
and [took a call's whole deadline](trial-of-a-tie-passes-the-deadline.md), so it was undone. [A second search](../join-trial.md#an-attempt-to-tell-ties-from-joins) was built, and undone.

**Since 0.7.0:** `partition` takes one `Rows` or `Groups`, and there is no trial. Tables meet in [a `key`](../shapes.md), whose answer cannot depend on where rows lie, or each has a `row`.

**Test:** `test_a_wrong_join_that_compares_the_keys_of_both_sides_is_refused` in `tests/joins/test_joins_of_rare_values.py`.

**Cost:** None.
