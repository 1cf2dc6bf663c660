# Texts under 2 KB stopped a follower of PostgreSQL

**Status:** Fixed in 0.10.0.

**Found by:** the tester of loads and followers.

**How it showed:** The start passed, and an update of a row with two texts of 1,280 bytes stopped it.

**Cause:** PostgreSQL moves values out of a long row, and the check measured each alone.

**Fix:** It adds up the values that are no longer than the longest followed one.

**Test:** `test_so_is_one_whose_row_is_long`.
