# At 1,200 partitions a large file could never be deleted from a table without a key

**Status:** Fixed

**Found by:** the API fix tester, in the fix of [the late fork](deletion-misses-a-late-fork.md)

**How it showed:** Each try to delete 3 million rows sent 9 GiB between the nodes, and got `503 no_leader` after 30 s. So did the repeat of such a body that a crash had left stored in part.

**Cause:** Every partition was sent 8 bytes for each row of the file.

**Fix:** For over 1,024 places, a partition first lists the row numbers that it holds, and is sent only the places with those. A round has 524,288 places.

**Test:** `test_a_deletion_does_not_send_the_whole_file_to_every_partition` in `tests/loading/test_sources.py`.

**Cost:** Two requests to a partition in each round, in place of one. The traffic grows with the stored rows that have the file's numbers, so a
table of very many large files still costs what it did.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
