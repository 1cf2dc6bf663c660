# One body of short rows takes all its replicas past `memory`

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the operator's tools.

**How it showed:** 64 MiB with 33 million rows of one stored key took three nodes of 1 GiB to 1.3 GiB. Under a cap they died again at each start, as the entry was committed.

**Cause:** A write was limited in bytes, but planning it takes memory for each row, in lists that doubled.

**Fix:** A write with over 4,500,000 rows for one partition is refused whole with `413`. The lists of a large write get their room at once, which also helps an entry that is in a log already.

**Test:** `test_short_rows_of_one_partition_are_refused_or_stored_in_bounded_memory`.

**Cost:** Such a body must be sent in parts, also to large nodes. The limit cannot go by `memory`, since the node that takes a write may have more than its replicas.
