# A refill of a followed folder puts older values over newer ones

**Status:** Fixed in 0.10.0 while the table has its follower's record, and otherwise open.

**Found by:** the tester of connectors.

**How it showed:** With `batch-9` and `batch-10`, the value of the first stayed.

**Cause:** `load` sorts by name, and the follower by time.

**Fix:** `load` of a folder that the table follows takes the files by time, where the later row wins.

**Test:** `test_a_refill_takes_a_followed_folder_oldest_first`. `test_a_load_of_its_folder_keeps_the_newer_value` is expected to fail.

**Cost:** One more request for such a load.

**What is left:** Before the first follower, and after a replacement or a rescue that took its record, `load` goes by names. To refuse whenever the two orders differ would stop loads of copied folders, whose times mean nothing.
