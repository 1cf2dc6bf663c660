# Two passes are taken for a join if the answer counts their candidates

**Status:** Fixed

**Found by:** the second tester of the SDK fixes, at 2bfea36. From reading, 794e7fc caused it: d0bcc98 and 0.4.0 answer the call. It is small.

**How it showed:** Two passes choose the shops with over a tenth of a partition's total, and a second round verifies them. Nothing is joined. If the answer also says how many candidates were checked, the call gets `500 wrong_join`. join-trial.md lets an answer through that is meant to depend on the partitions.

**Cause:** Plans that differ are now followed to their answers, which differ in that count. The control that should excuse it gives rows to one input alone, and does not show it, as two-passes-are-taken-for-a-self-join.md tells.

**Fix:** None was built, since no trial can tell this stage from a wrong one. One that publishes "the number of shops with over a tenth of the total", from the same `partition` and the same count, is a wrong join of each shop with the total. The two differ only in what the number means to the reader, and a refusal is the lesser harm.

**Since 0.7.0:** `partition` takes one `Rows` or `Groups`, and there is no trial. Tables meet in [a `key`](../shapes.md), whose answer cannot depend on where rows lie, or each has a `row`.

**Test:** `tests/joins/test_count_of_candidates.py`.

**Cost:** None.
