# A long chain in `HAVING` was refused if one of its comparisons was a key

**Status:** Fixed.

**Found by:** a reviewer of earlier fixes.

**How it showed:** `group by id = 1 having id = 1 or count(*) = 900 or ...` got a `400`, which said that `id` must be in `GROUP BY`.
With up to 100 links it was answered.

**Cause:** [A long chain becomes lists](many-comparisons-are-refused.md), and `id in (1)` is not the key `id = 1`.

**Fix:** If the groups have no value for the lists, the chain is bound again, with lists only of what they have a value for.
Its first links are also tried together as a key, since the parser drops the brackets of `(a or b) or c`. The first fix had missed that.

**Test:** `test_a_long_chain_may_have_a_comparison_that_is_a_key`.

**Cost:** None.
