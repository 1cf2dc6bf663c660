# A wrong join is published if it counts only nulls, or amounts in some ratio

**Status:** Fixed

**Found by:** the author tester, at d0bcc98. 0.4.0 misses the null too, but refuses the ratio with `wrong_join`.

**How it showed:** A stage looks each payment's shop up in a `std::map` that it has filled from a table of shops. Without a condition, or with `if (land)`, it is refused. With `if (!land)` it gets `200` with 7 where 100 rows match. Rows with a null are common: an open dispute has no `closed_at`.
With `amount < limit && 2 * amount > limit` it gets `200` with 14 where 200 match. In another module, "up to 5% above" and "over 5,000 above the shop's total" were published too, and 0.4.0 refused both.
No rare value or code from a list is needed, so the known issues do not cover them.

**Cause:** Made-up rows have no nulls: `ChunkWriter` never writes any. The ratio has the cause of trial-misses-joins-on-times.md: only the random turns give a matching pair unlike values, and since their join cells lie above all small constants, far fewer of them match than in 0.4.0.

**Fix:** There are two more sets of rows. In one, the numbers of a matching pair differ by steps that double, up to most of their size. In the other, which only a stage with a nullable column gets, all such cells are null but for the matching key.

**Test:** `test_a_wrong_join_of_nulls_or_shares_is_refused` in `tests/joins/test_joins_of_rare_values.py`. The cases `any` and `not_null` are its controls.

**Cost:** Up to two more small sets of rows at each call. A join that needs a null in one column and a value in another nullable one, or a narrower ratio, can still be missed.
