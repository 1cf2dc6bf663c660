# An empty column's drop, or two moves out of a default partition, stop a follower

**Status:** Open.

**Found by:** a review of the known issues.

**How it showed:** It asks for `--copy-again`, although no value has gone.

**Cause:** It does not ask whether the mirror has values in the column. And beside a rewrite, the second move's deletes count as those of the new partitions.

**Fix:** Not tried. The first needs a scan of the mirror, and so the right to read. The second needs each partition's own first change in the log.

**Test:** `test_an_empty_column_may_go` and `test_two_partitions_may_take_rows_from_the_default_one`, expected to fail.
