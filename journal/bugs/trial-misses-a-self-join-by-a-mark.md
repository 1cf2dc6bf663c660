# The join trial misses a join of one table whose first pass marks keys by a rare value

**Status:** Fixed

**Found by:** the SDK fixer, while trying wrong joins against [another fix](trial-refuses-two-passes-with-a-huge-sum.md). 0.4.0 has it too.

**How it showed:** A stage over a table that is partitioned by card puts the shops that have a payment of 777 into a `std::set`, and counts their payments in a second pass. It answers `200` with 2 where 21 is right.

**Cause:** This was read from the code, and not traced. Only the rows of the constant 777 have that amount. Their shop is 777, which both halves mark for themselves, or a key that no row of the other half has as its shop. So no row gains from a mark in the other half.

**Fix:** None is in the code. The made-up rows need a row without the constant that shares a column with a row of the constant in the other half.

**What failed:** [A second search](../join-trial.md#an-attempt-to-tell-ties-from-joins) was built, and undone. It gave the constants to one half alone and caught these joins, but refused right joins by a packed key.

**Since 0.7.0:** `partition` takes one `Rows` or `Groups`, and there is no trial. Tables meet in [a `key`](../shapes.md), whose answer cannot depend on where rows lie, or each has a `row`.

**Test:** `test_a_wrong_join_of_one_table_by_a_rare_mark_is_refused` in `tests/joins/test_joins_under_arguments.py`.

**Cost:** None.
