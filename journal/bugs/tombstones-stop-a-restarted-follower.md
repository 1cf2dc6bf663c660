# Tombstones stopped a restarted follower at every start

**Status:** Fixed

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** A follower stopped between the deletes and their tombstones in 34 partitions. Each later start ended with a bad record.

**Cause:** The note kept the deletes of only 32 lanes, to fit 4,096 bytes with the positions.

**Fix:** From level 2 on it keeps all. With the witnesses, 512 lanes take at most 7,680 bytes of the note's 8 KiB.

**Test:** `test_a_stop_remembers_the_last_delete_of_every_partition`, with 512 partitions at offsets of 2^60. It replaces the test that expected the two bad records.

**Cost:** None.
