# A write with a key is refused while an unrelated partition is down

**Status:** Open

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** With two nodes of five down, 14 of 40 keyed writes to a healthy partition were refused, and no plain one.

**Cause:** A key is claimed in the partition that it hashes to, so that another body under it is refused before any row is stored.

**Fix:** None was tried.

**Test:** `test_a_keyed_write_needs_only_the_partitions_of_its_rows`, which is expected to fail.

**Cost:** None.
