# With a small row cache, a small update holds its partition for over 30 s

**Status:** Fixed.

**Found by:** the `writes` tester, at b4b186c.

**How it showed:** With `row_cache_bytes=16MiB` and two columns of distinct texts, an update of 6,000 rows got `503`, where it takes 0.3 s with the default.

**Cause:** Each read of a strip takes a column's texts from the cache or unpacks all of them again, and the two columns evict each other.

**Fix:** A search holds the map and the texts of each column that it has opened, until it leaves the block.

**Test:** `test_a_small_update_ends_with_a_row_cache_smaller_than_a_blocks_texts`.

**Cost:** A running write may keep one block's texts in memory beyond the cache's size.
