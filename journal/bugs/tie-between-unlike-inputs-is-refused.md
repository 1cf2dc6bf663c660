# The trial still takes a tie for a wrong join if the inputs have unlike columns

**Status:** Fixed

**Found by:** the tester of the calls' mends, at 19dbda9. No fix caused it: 1d4f14f left it, as [its cost](join-trial-refuses-a-tie.md) supposes. 0.3.0 answers the call, and the README does not list it.

**How it showed:** A stage finds the row with the least value in `Rows<shop_id, kind>` and then `Rows<card, shop, amount>`, and joins nothing. Every call gets `500 wrong_join`. With the loops swapped, or without the unused `shop`, it is answered.

**Cause:** The value is another column of each input, so the same table has the first 0 in every deal, and the tie goes the other way when the tables lie apart.

**Fix:** The rows that tie are those that hold a constant. Each table has a range of keys for them, and each deal gives another table the lowest. So one deal breaks the tie by keys as the loops do, and a join shows in all. The keys of the other rows alternate, [for joins that compare keys](trial-misses-joins-that-compare-keys.md).

**Test:** `test_the_least_row_of_two_inputs_with_unlike_columns_is_answered`, and `least_of_*` in `tests/sdk/test_unseen_slips.py`.

**Cost:** None. A tie that `reduce` breaks by another column than the key can still be refused; its answer does depend on where the rows lie.
