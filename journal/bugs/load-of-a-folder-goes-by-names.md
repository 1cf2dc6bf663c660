# A refill of a followed folder puts older values over newer ones

**Status:** Open.

**Found by:** the tester of connectors.

**How it showed:** With `batch-9` and `batch-10`, the value of the first stayed.

**Cause:** `load` sorts by name, and the follower by time.

**Fix:** Not tried. Where the two orders differ and files share a key, `load` could refuse.

**Test:** `test_a_load_of_its_folder_keeps_the_newer_value`, expected to fail.
