# A column `deleted` was taken for Debezium's mark

**Status:** Fixed in 0.10.0.

**Found by:** the tester of loads and followers.

**How it showed:** Flattened events stopped the follower, or their deletes removed no row.

**Cause:** The mark was looked up by its loose name.

**Fix:** Only a column of that very name takes it. Beside an exact field, a loose twin is unknown.

**Test:** `test_a_column_is_not_taken_for_the_mark_of_a_delete`.
