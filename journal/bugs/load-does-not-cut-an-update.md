# `load` does not cut an update that is too large when whole

**Status:** Open above 64 MiB. Between 32 and 64 MiB it was a regression on small nodes, which no release has.

**Found by:** the tester of the last fixes.

**How it showed:** On a node of 512 MiB, a file of 1 MB that updated 100,000 rows of 400 bytes of one key got `413 updated_bytes` at every run.

**Cause:** The [smaller share of small nodes](large-share-outgrows-a-small-node.md) also bounded the rows that an update makes whole, although those are in no entry. And `load` cuts its pieces by the file alone.

**Fix:** That bound is `body_bytes` again on every node.

**Test:** `test_a_small_node_takes_as_large_an_update_as_any`. `test_a_load_cuts_an_update_that_is_too_large_when_whole` is an expected failure.

**What failed:** Smaller pieces were not tried. Other partitions may have stored their share of the refused one.
