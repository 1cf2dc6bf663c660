# The menu's file kept erased keys

**Status:** Fixed.

**Found by:** the tester of stored sums.

**How it showed:** A deleted customer's address was in `menu/menu.derived` of every node nine scrub intervals later, and on a drained node even after a purge.

**Cause:** Only a purge removed the file, and an audit dropped a key without rows only after a purge.

**Fix:** The purge's horizon also moves with time. The file leaves out what has not been asked for, or found in live rows, within two scrub intervals, and audits renew a list after five quarters of one. A node without partitions stores no menu, and a write that fails removes the earlier file.

**Test:** `test_an_erased_key_leaves_the_stored_lists`, `test_a_drained_node_keeps_no_watched_key`, `StoredSums.AFiltersValueStaysOnTheDisksOnlyWhileItIsAskedFor`.

**Cost:** A list with a key that no sample meets any more gets a new edition, at most once in 75 minutes by default, and its sums are made again. The file is written every half interval.

**What failed:** To do at each pass of the scrub what a purge does would leave a node without a stored menu for a part of every hour. Two ages let a list be renewed before it leaves the disk.
