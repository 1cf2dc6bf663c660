# A wrong join by a code is missed beside a sum of doubles, or in a slow function

**Status:** Fixed

**Found by:** reading the costs of two fixes, for [a difference of doubles](trial-refuses-a-difference-of-doubles.md) and for [long loops](trial-loops-on-late-times-and-negative-numbers.md). 0.4.0 misses these joins too.

**How it showed:** A stage joins payments with the shops of kind 5411 through a `std::map`. It was published if it added the amounts in a local `double`, or took over 10 ms on the rows with that code.

**Cause:** Only the further sets of rows hold such a code. On them any rounding within one table excused a difference, and a run gets 10 ms.

**Fix:** If a difference was excused, the set is tried again without its numbers beyond 100,000, and is then judged as the first set is. The random rows of every set hold larger numbers than that, so these add no worse rounding.

**Since 0.7.0:** `partition` takes one `Rows` or `Groups`, and there is no trial. Tables meet in [a `key`](../shapes.md), whose answer cannot depend on where rows lie, or each has a `row`.

**Test:** The case `code_beside_doubles` in `tests/joins/test_joins_of_rare_values.py`; `test_a_wrong_join_by_a_large_code_beside_a_sum_of_doubles_is_refused` and `test_a_wrong_join_that_is_slow_on_its_code_is_refused`.

**Cost:** One more trial for each further set on which a stage's answer rightly depends on the partitions.

**What failed:** Both limits were once absent, and that refused right stages, as the two entries above tell. No limit of time can serve: until it is stopped, a right function that loops for ever on a made-up number looks like a wrong one that would end a moment later, and the call must keep its deadline. On large numbers, the rounding of a right difference can exceed all that a wrong join adds, and the trial sees only the answers.
