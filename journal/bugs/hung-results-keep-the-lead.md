# A node kept leading while reads of its results, or opens of its blocks, hung

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** On one of three nodes, `pread` under `results/` or `open` under `groups/` hung. Calls got 504 for all the 60 s watched.

**Cause:** [Only `PosixFile::read` was timed](hung-reads-keep-the-lead.md).

**Fix:** `PosixFiles::open`, and RocksDB's reads and opens of tables, count as well. Listing, renaming and removing are not timed.

**Test:** `test_a_leader_whose_reads_hang_gives_way[open-to-read]` and `test_a_leader_whose_reads_of_results_hang_gives_way`.

**Cost:** Two short locks and an allocation for each read that misses RocksDB's cache, which was not measured.
