# With `keep` in `partition`, a top listed the highest sums whatever `rank` had declared

**Status:** Fixed.

**Found by:** the rankings tester.

**How it showed:** `lowest_first()` in `rank` and `keep(3)` in `partition` gave the three highest. With `per_group()`, a whole group was
missing.

**Cause:** `partition` was told only the count of `rank`, so it marked its tally as a plain top, and a `LocalTop` cut itself by the first
measure.

**Fix:** `partition` is also told that another order holds. It then cuts nothing, and passes its count to the reducer. The service must be
built again.

**Test:** `Rankings.WhatPartitionKeepsIsTheBestOfTheDeclaredOrder`, and `sdk/test_declared_orders.py`, which fails against 0.7.0.

**Cost:** Every key of such a top goes to the reducer, unless `rank` calls `keep` too.
